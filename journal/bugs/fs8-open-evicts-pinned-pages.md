# fs8: an `open` discarded a direct read into a mapping

**Found by** a model testing one mount.

**Symptom.** A process read a local file with `O_DIRECT` into a shared mapping while another opened and closed the mapped file. `msync` succeeded, and 40 to 63 of 1,024 pages were old.

**Cause.** An eviction takes pinned pages out of the file ([map1](map1-read-into-mapping.md)). One client caused four kinds, each hidden by the previous one:

| Eviction | Change | Runs of the script that still failed |
| --- | --- | --- |
| Each `open` | `FOPEN_KEEP_CACHE` once a mapping has faulted | 3 of 3 |
| A lookup that finds a new modification time, as after the writeback at `close` | No `FUSE_AUTO_INVAL_DATA` | 3 of 3 |
| A writeback that conflicts with the mount's previous one, which released the lease | A refused commit keeps a pinned lease, without its cached facts | 1 of 6 |
| An `open` that is answered just before the first fault | `FOPEN_KEEP_CACHE` also while no page is cached | 0 of 24 |

**Fix.** The changes above. The lease keeps the pages current, so none of those evictions was needed. An `open` still evicts pages without usable baselines, and those of a file whose `sendfile` must be refused. Those evictions, and the ones at a lock, an `mmap`, a change of the size or time, and another client's change remain as map1.

**Cost.** After a conflict, reads of the mapped file ask the cluster until its pages are evicted.

**Test.** `TestPageLeases/UntracedReadIntoReopenedMapping` and `TestPinOutlastsConflictOfOwnChanges`.
