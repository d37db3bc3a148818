# fs6: a `flock` of a directory did not exclude calls in other volumes

**Found by** a model testing the drive of all volumes.

**Symptom.** `flock DIRECTORY COMMAND` on two drives lost updates of a counter in another volume.

**Cause.** Each volume watched only its own directories.

**Fix.** The watches belong to the connection. The drive's root is no object of the cluster, so its lock stays local, as that of the directory under the mountpoint would.

**Cost.** The volumes share the 16 watches.

**Test.** `TestDriveOrdersCallsAcrossVolumes/DirectoryLock`.
