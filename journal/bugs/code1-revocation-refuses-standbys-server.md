# code1: after a switch, members refused healthy servers

**Found by** a model reviewing the code, which then showed it with two real clusters.

**Symptom.** Two storage servers of the primary were retired and revoked. After `mirror switch`, a member's `put` exited with 5.

**Cause.** Both sites share an authority, and both named their servers `meta-N` and `storage-N`. A revocation has only a name.

**Fix.** `--standby-of` gives the deployment's servers a random suffix, which `add-storage` and `add-meta` keep. Since a stolen key is
valid in both sites, `cluster revoke-server` also sends the revocation to the other site.

Existing pairs keep their names, and released clients apply a revocation by name, so no new field could limit it. The command
revokes, and then fails with the steps that give the other site's server a certificate that supersedes the revocation. Renewing that certificate
automatically was rejected: nothing records which key belongs to which site, so the holder of the stolen key could obtain the renewal.

**Cost.** The command exits with an error while the other site does not answer.

**Tests.** `TestStandbysShareNoServerName`, `TestRevocationCoversOneServerInBothSites`, `TestRevocationReportsServerOfSameNameInOtherSite`.
