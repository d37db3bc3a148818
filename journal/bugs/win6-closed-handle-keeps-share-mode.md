# win6: a handle that was closed in a deleted volume kept its share mode

**Found by** a model testing SMB.

**Symptom.** After `volume undelete`, other laptops got `STATUS_SHARING_VIOLATION` until that laptop exited.

**Cause.** The gate refused the release, and the client dropped it.

**Fix.** The gate admits the removal of a lock record in a deleted volume.

**Cost.** A release that keeps other locks on the same file is still refused, because it stores ciphertext.

**Test.** `TestLockIsReleasedInDeletedVolume`.
