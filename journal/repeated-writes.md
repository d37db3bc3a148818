# Deleting blocks whose write ID can be stored again

A primary stores each write ID once, so a deletion in the feed is true for ever. A standby stores it again after a restore from the trash, in a rollback and in a failback.
An old deletion then removed the new copy ([site7](bugs/site7-replayed-deletion-erases-repeated-write.md)). None of the options was measured.

| Option | Result |
| --- | --- |
| Let `ADDED` cancel queued deletions | Wrong: the put precedes its `ADDED` by any time. |
| Resolve deletions only in the replay after a start | Misses a server that lags, and the 5 s for which a reconciliation's finding waits. |
| Resolve every deletion in every cluster | Right, but three more map lookups for each overwrite in the main job. |
| Resolve in a cluster that is or was a standby | Needs a new field, and a promoted site pays for ever. |
| **Resolve unless the cluster has been a primary since the shard's decision** | Chosen. The access gate knows the role already, so the protocol is unchanged. |

The time of a decision is bounded from below by the last request that reached the end of the feed. After a start there is no bound, so every replayed deletion is resolved.

A doubtful deletion makes its blocks unconfirmed, and does not wait for the shard. That state is durable, and the orphan pass already deletes conditionally on the operation. Two more cases followed:

- An old `ADDED` would confirm a new copy and drop its operation, which may still commit. So outside a primary the feed confirms nothing.
- A put of blocks that are still stored must pass them to its operation. The first fix changed only the index, which is durable at the next checkpoint, so a crash before it let a replayed deletion erase them.
  A standby now takes a checkpoint before it acknowledges such a put. My first attempt (7251798b) wrote a new record instead. That was [wrong](bugs/rev4-put-replaces-live-block.md).
