# fuse6: logrotate destroys a log at a quota

**Found by** a model testing the mount.

**Symptom.** With `--write-back` and less free quota than the log's size, `copytruncate` exited with 0, and both the log and its copy were empty.

**Cause.** The buffer accepted writes without regard to space. logrotate 3.21 checks `write`, where a local disk reports `ENOSPC`, and ignores `fsync`.

**Fix.**

- The mount compares the blocks that it has accepted with the free quota and the cluster's free space. A write that may not fit is committed with its batch before it returns, and [fails alone](trial2-refused-call-discards-buffer.md).
  That also protects a source on another file system, and a program that ignores `close`.
- A hole uses quota but no disk, so it counts against the quota alone, and an extending `ftruncate` is checked like a write. The mount derives holes from the size at the last `open` and its own changes since.
  The first fix missed them.
- That estimate misses other clients' latest changes, and failures that have another cause. So an `ftruncate` through a descriptor that has been read
  reports a failed commit of another file that its process has open, unless a write has done so. It does that once, and changes nothing.

| Rejected, reasoned only | Why |
| --- | --- |
| Fail the write from the estimate | An overwrite needs no quota, and space can have been freed. Only the commit knows. |
| Buffer nothing below a fixed amount of free space | A small volume would lose the atomic rewrite of every file. |
| Refuse every truncate and unlink of a process after its failed commit | A daemon could not free space after `ENOSPC`. |
| Reserve space | It needs a new record, which must expire with its client. |

**Limit.** If the estimate misses, a program that ignores both `fsync` and `close` can still remove its source by name.
The trash [now keeps it](../write-back.md). No estimate can fix that: another client can use the space between a `write` and its commit, at any distance from the limit.
Only a reservation or a commit per `write` excludes it, and the latter is the default mount.

**Cost.** While it writes, a mount with `--write-back` waits for one request per second for the quota, and one per 30 s for the capacity, which involves every server. Both are
up to ten times as frequent once the estimate is exceeded, and each wait ends after 1 s. Writes are then as slow as on a default mount, and a rewrite can take several generations.

**Tests.** `TestWriteThatExceedsQuotaFails`, `TestOverwritesSucceedAtFullQuota`, `TestChangeFailsIfItsHoleExceedsTheQuota`, whose four cases failed with the first fix, `TestHolesWithoutQuotaAndOverwritesAreBuffered`, `testTruncateAfterLostCopy`.

## An attempt: buffer nothing on a volume with a quota

27b311a8 has it, and the next commit removes it. On real processes, a mount wrote 2 MB, one of these events followed, and it closed the file.

| Event | Today | With the attempt |
| --- | --- | --- |
| A quota of 4 GiB is lowered to 1 MiB | `close` gets `ENOSPC` | Kept |
| Another mount takes that quota with a hole | `close` gets `ENOSPC` | Kept, and the truncate fails |
| A volume without a quota gets one of 1 MiB | `close` gets `ENOSPC` | The same |

| MB/s with `fsync` under a quota of 100 GiB, three alternating runs on one busy machine | Today | With the attempt |
| --- | --- | --- |
| Writes of 4 KiB | 50, 45, 48 | 2.2, 2.3, 2.2 |
| Writes of 1 MiB | 161, 215, 159 | 97, 96, 94 |

It was not kept. It leaves the third row, and elsewhere it equals omitting `--write-back`, which at 30 ms is [13 to 200 times slower](../write-back.md#measurements).

No change of the client alone can close that row: a shard must refuse growth past an exact quota, and cannot tell an earlier buffered write from a later one unless a request preceded it.
A held sparse file does not reserve either, because a lowered quota refuses growth whatever is freed. **A reservation remains untried:** a record per session and shard that counts as usage, and that commits consume.
