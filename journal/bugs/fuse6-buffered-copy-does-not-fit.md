# fuse6: logrotate destroys a log at a quota

**Found by** a model testing the mount.

**Symptom.** With `--write-back` and less free quota than the log's size, `copytruncate` exited with 0, and both the log and its copy were empty.

**Cause.** The buffer accepted writes without regard to space. logrotate 3.21 checks `write`, where a local disk reports `ENOSPC`, and ignores `fsync`.

**Fix.**

- The mount compares the blocks that it has accepted with the free quota and the cluster's free space. A write that may not fit is committed with its batch before it returns, and [fails alone](trial2-refused-call-discards-buffer.md).
  That also protects a source on another file system, and a program that ignores `close`.
- A hole uses quota but no disk, so it counts against the quota alone, and an extending `ftruncate` is checked like a write. The mount derives holes from its own changes since the `open`.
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
A held sparse file does not reserve either, because a lowered quota refuses growth whatever is freed.

## The reservation

**Invariant.** A write is buffered only while its session has reserved its growth in the file's shard. The record counts as usage, is raised within the shard's share like a commit, and is
consumed by the commits of buffered writes, which therefore need no share. That closes all three rows above. It needs feature level 4, below which nothing is buffered.

| Choice | Why |
| --- | --- |
| One record per session, volume and shard, not per file | A record per file would add a round trip to every file of a tree. |
| A request sets the size, and the highest sequence wins | Overwrites consume nothing, so added sizes would grow without bound. A delayed release must not end a later reservation. |
| Sizes are multiples of 4 MiB, and the commit has a flag, not a count | The sum of the changes' bounds is the number of small appends, which would narrow a log's length. |
| A request adds as much as has been claimed, up to 32 MiB | A fixed 32 MiB in each of many shards would exceed the margin. |
| The margin of 1 GiB stays | Without it, an idle reservation would take the last blocks of a small quota from other clients. It also covers the cluster's disks. |
| Combiners still apply buffered writes | A first version excluded them. Its test passed without that, because a batch that exceeds the quota is split until each operation runs alone. |
| The record ends with its session | Otherwise a crashed mount would keep up to 256 MiB per shard for the 24 hours for which a suspended one can return. |

**Remains.** The loss now needs a second event before the commit: the mount loses contact for 15 s, or another client truncates the file, so that the write grows it by more than its bound. Disks are not reserved.

**Cost.** One commit in the file's shard before a write that finds no reservation, and one for the release. In three alternating runs with 30 ms between all processes, on three busy cores, one file of 20 KiB
took 0.74-0.81 s instead of 0.63-0.74, 40 such files 25.3-26.0 s instead of 23.3-25.5, and 128 MiB 4.3-4.8 s instead of 4.3-5.1.
A write that needs a request blocks during an outage, where it used to be buffered. `blindfs quota` and `df` include the reservations, until 2 s after the last commit. A write with a hole of over 256 MiB is not buffered.

**Tests.** `TestBufferedWritesOutlastEndOfFreeQuota` has the three rows, and `TestBufferedWriteOutlastsQuotaUsedByOtherMount` the second on real processes. `TestBufferedWriteOutlastsQuotaAfterEndOfSession` is expected to fail.
The tests that had used a lowered quota to make a commit fail now also end the session.
`TestWriteWithoutReservationIsNotBuffered` asserts that a write without a reservation waits out an outage, and that a hole of 1 PiB is committed at once. With a reservation, two tests still write during their outage.

## Two attempts at the rest

A model built both and ran them in the simulator. Neither was kept.

| Attempt | End of the session | Another client's truncate | Why not |
| --- | --- | --- | --- |
| The first write of each batch reserves the whole file | Lost | Kept | Past 256 MiB nothing is buffered: 100 small writes at 300 MiB took 100 commits instead of 1. |
| The shard admits up to 256 MiB of growth in any commit that is marked as buffered | Kept | Kept | Any client can set the mark, so the quota limits nothing. `TestCommitTakesGrowthFromOwnReservation` failed. |

## The reservation of an overwrite

A descriptor's first write of one byte at 200 MiB reserves 200 MiB, even in a file of that size. That is what lets it outlast another client's truncate (`TestOverwriteOutlastsForeignTruncateAndFullQuota`).
A reservation is made only while it leaves 1 GiB, so another client gets `ENOSPC` for it only if it uses that gigabyte before the release, 2 s after the commit. The quota counts reservations, as documented.
Reserving from the last seen size would turn that temporary refusal into a loss, so it is unchanged.
