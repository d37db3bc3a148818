# fs2: an unlock committed only the volume of the locked file

**Found by** a model testing the drive of all volumes.

**Symptom.** Two drives with `--write-back` incremented a counter under a lock in another volume, and lost half of the updates.

**Cause.** The buffers belonged to each volume.

**Fix.** `prepareUnlock` commits [the buffers of the whole mount](fs1-truncate-misses-copy-in-other-volume.md).

**Cost.** An unlock waits for the commits of every volume.

**Test.** `TestDriveOrdersCallsAcrossVolumes/Unlock`.
