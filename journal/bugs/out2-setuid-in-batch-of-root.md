# A user's write kept a setuid bit in a batch that root began (out2)

**Found by** a model testing the fix of [mnt8](mnt8-edge10-stale-modes.md).

**Symptom.** With `--write-back --allow-other`, another mount set the setuid bit of an open file. Root wrote, then a user wrote, and the bit stayed.

**Cause.** `fetchMode` assumed that the first change of a pending batch had fetched the mode. A change by a caller with `CAP_FSETID` fetches nothing.

**Fix.** The batch records that a fetch found no bit to clear. Only that mark skips the fetch. An empty batch takes no mark, because the change may fail and root may then begin the batch.

**Cost.** The first two changes of a user's batch fetch the mode, not one. Both block during an outage.

**Test.** `TestUserWriteClearsSetIDInBatchOfRoot`.
