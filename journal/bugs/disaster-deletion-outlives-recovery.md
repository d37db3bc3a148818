# A delayed deletion erased blocks that a recovery had made referenced again

**Found by** a model that followed "Loss of a metadata majority" on local processes.

**Symptom.** After the procedure `status` was healthy, but `fsck` found blocks with one copy, in 4 of 9 runs.

**Cause.** A storage server delays a deletion by 5 s. If `force-rejoin` lost its commit within that time, the reconciliation found the block present and referenced, and the deletion then erased it unnoticed, possibly on all three servers.

**Fix.** A server discards its queued deletions when a change feed continues in a new recovery. The reconciliation that follows finds the real garbage again.

**Cost.** That garbage is erased later.

**Test.** `TestRecoveryCancelsDelayedDeletions`.
