# sec1 = bak1: a revocation skipped a deleted volume

**Found by** models testing members and access (sec1) and snapshots and backups (bak1).

**Symptom.** `member revoke --all-volumes` exited with 0. The revoked device then undeleted a volume and read new data. `recover` skipped such volumes too.

**Cause.** The command listed live volumes only, and the servers refused every change of a deleted volume's members, although an undeletion restores all roles.

**Fix.** From feature level 2 on, the steps of a revocation and an approval work on a deleted volume, and one listing has both kinds, so a volume cannot slip
between two. Below that level the command fails and names the volume. At the end it asks the servers where the revoked keys are left (`FindDevices`), which also
finds another member name and a volume that the caller cannot list.

**Cost.** A volume's administrator can learn in how many volumes a device key is. Suspending members at an undeletion was rejected: the thief would still be
able to undelete or purge.

**Test.** `TestRevocationReachesDeletedVolume`, `TestRevocationNamesWhatIsLeft`, `TestEveryMethodEnforcesVolumeState`, `recover.txtar`.
