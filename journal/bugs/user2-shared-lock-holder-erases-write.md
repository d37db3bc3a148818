# user2: the holder of a shared lock erased a mount's write

Found by a model testing the clients and connectors.

**Symptom.** A and B held shared locks, and a mount appended. A merged the append and saved. B then saved its old copy and got 204.

**Cause.** A mutation stored the new ETag in every lock on the file, also in those that had missed a write. Locks on trees had the same mistake, also through `MOVE` and `DELETE`.

**Fix.** A lock whose token the request does not submit keeps its ETags if it is outdated for any file that the request has observed.

**Alternatives, not built.** Updating only the submitted locks is simpler, but gives 412 to holders that save in turn without any mount.

**Cost and limits.** None measured. The outdated holder reads again and sends `If-Match`.

**Test.** `TestSaveOfOneSharedLockHolderLeavesOtherLockOutdated`.
