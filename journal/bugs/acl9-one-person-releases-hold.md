# acl9 = hold2: one person released a hold

**Found by** a model testing people, groups and walls.

**Symptom.** Alice approved with her device, and again as the operator `alice-ops`.

**Cause.** Nothing bound an operator to a person.

**Fix.** From feature level 4 on, a certificate can approve only if it stands for someone known: it has the name of an enrolled person or of a recorded administrator, or it proves a recorded device, or one that the root has approved under its name. Equal names count once, as before. Putting the person in the certificate would need the authority to issue every operator's certificate again.

**Cost.** An operator with another name can no longer approve, and `admin` [needs a new client](chk5-released-client-cannot-release-hold.md). A first approval from before the upgrade stays valid. Whoever enrols people can still enrol one human twice, and `admin` counts as a person of its own.

**Test.** `TestCertificateOfNoPersonApprovesNoRelease`, `TestClusterAdministratorApprovesReleaseInOtherVolume`.
