# acl13: a removed administrator got the key of a walled volume

**Found by** a model testing people, groups and walls.

**Symptom.** After `group remove G admin`, a new `cat` by `admin` read each expanded volume of G until its next key epoch.

**Cause.** A device's own grant stays until the next epoch, and `GetVolume` returned it to any certificate that administers the cluster.

**Fix.** `GetVolume` returns a grant, a retained grant or a snapshot's grant only by the device's role. `ListMembers`, and so a backup, withholds the grant of a disabled device.

**Cost.** None.

**Test.** `TestAdministratorLosesFilesWithItsRole`, `TestBackupHasNoGrantOfDisabledDevice`.
