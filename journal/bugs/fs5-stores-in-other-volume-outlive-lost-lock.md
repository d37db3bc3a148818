# fs5: stores into another volume applied after a lost lock

**Found by** a model testing the drive of all volumes.

**Symptom.** After a pause, the former holder stored into a mapping, unlocked and called `msync`, which overwrote the new holder's write.

**Cause.** The unlock made dirty pages fail only in the volume of the locked file.

**Fix.** `prepareUnlock` does that in every volume, and waits for their deferred stores.

**Cost.** An unlock visits each volume that the drive has in use.

**Test.** `TestDriveOrdersCallsAcrossVolumes/LostLock`.
