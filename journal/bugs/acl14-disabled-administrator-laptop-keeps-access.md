# acl14: an administrator's disabled laptop kept its power

**Found by** a model testing people, groups and walls.

**Symptom.** `person disable carol --device primary` exited with 0. The laptop still read files, disabled people and deleted a volume.

**Cause.** The command reported the certificate only without `--device`. For the files, see acl13.

**Fix.** The device gets no key (acl13) and no file (acl2). The command disables it, then fails and names `cluster revoke-admin`. It does not revoke the certificate itself, because no server knows which device holds it.

**Cost.** Disabling any device of a name that also has such a certificate ends with that error.

**Test.** `TestDisablingDeviceNamesAdministratorCertificate`, `TestAdministratorLosesFilesWithItsRole`.
