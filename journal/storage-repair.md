# Garbage collection and repair on storage servers

## Problem

A storage server must delete superseded and orphaned blocks, obtain the third copies that it missed,
and heal after a restart on an old or empty disk, without ever deleting a block that is or can become
referenced. At the target, each overwrite causes one addition and one deletion on three servers.

## Converge on the maps

| Option | Assessment |
| --- | --- |
| Anti-entropy between replicas | Reasoned about only. A peer cannot tell a missed put from a missed deletion, so old disks resurrect garbage unless tombstones are kept for ever. Two stale replicas also agree with each other. |
| Follow the shards' change feeds, and compare with their listings | Built. The maps are the one authority, and peers only supply bytes. Garbage collection, repair, rejoin and moves are one mechanism. |

**No persistent cursor.** A cursor stored with the data would let a restart replay only the feed. It is
right only if the disk is a consistent snapshot and the queues were drained or stored as well, and a
directory copied from a running server is neither. So every start reconciles every group in the
background, while serving. The cost is one listing and one resolution of everything the server holds,
per restart. [Digests](group-digests.md) later removed that cost.

**The grace period is on the storage server.** The first protocol had shards hide changes for some
seconds, so that readers could still fetch superseded versions. That also hid additions: a server that
had missed the last seconds of puts would have reported itself caught up. Now the feed is current, and
the server delays only its deletions, in a bounded queue whose size is part of `garbage_bytes`.

**Status asks; it does not recall.** Heartbeats are up to 500 ms old, so a status built from them calls
a server healthy just after it was killed or wiped. The leader asks each server, which first reads every
feed to its end. On 3 storage servers `blindfs status` took 35-60 ms idle and 130-245 ms under 7,600
writes/s, and stayed healthy in all five samples under that load.

## Races that shaped the code

All of these were found by reasoning, before the code ran.

- A fetch can finish after the feed has deleted its range. Fetched copies are therefore stored
  unconfirmed, and resolved once more.
- A damaged block has lost its operation ID, so a shard calls it unreferenced even while its operation
  is pending. Deleting it could hit a copy that a retried put has just acknowledged. Only the damage
  mark is discarded.
- A feed request that is in flight when a group is assigned omits that group, and can return a cursor
  beyond the group's listing. Its response is discarded.
- Metadata servers that were wiped and created anew call everything unreferenced, and can answer a
  resolution before the next heartbeat shows the new cluster ID. A heartbeat follows each resolution
  that would delete something.

## Damage reports

A keyless server cannot check a report that a block fails authentication. Deleting and fetching again
lets one false report destroy the last copy. Replacing the block when both peers agree against it is
not safe either, because one bad copy can have been fetched by the second peer. The server replaces by
majority and keeps the displaced bytes in `quarantine/` while the block is referenced. Two replicas
that are bad in different ways, with valid checksums, are not repaired; readers still find the good one.

## What went wrong

- `stored_bytes` was two blocks short in some runs of one test. A third copy that arrived after its
  commit and was then superseded counted twice, as an orphan and as a delayed deletion. Status now
  subtracts the overlap.
- fsck reported a restarted, healthy server as unavailable, because it trusted the connection pool's
  record of the old incarnation. It now skips a server only after its own retries have timed out.
- The random fault test leaked one or two blocks. I suspected the trimmed-cursor path, but the blocks
  were pending: the test client had abandoned an operation after `StalePlacement` without aborting it,
  and its session stayed alive. Keeping them was right.

## Planted bugs

Each was planted alone, and the package's tests were run.

| Bug | A test that failed |
| --- | --- |
| A move does not wait for the shards' fence | `TestMoveWaitsForFence` |
| `pending` is ignored | `TestTrapSlowPutIsNotAborted` |
| No cluster check after a resolution | `TestNewClusterDeletesNothingOfOldOne` |
| A trimmed cursor is ignored | `TestTrimmedCursorLeadsToReconciliation` |
| The missing queue drops its overflow | `TestFullQueuesOverflowWithoutLoss` |
| An unreachable peer counts as not having the block | `TestMoveWaitsForOnlyCopy` |
| A previous server drops its group at once | `TestMoveToFullDiskKeepsSource` |
| No deletion delay | `TestSupersededBlocksOutliveDelayAndCountAsGarbage` |
| A failed range is not bisected | None at first: the three replicas could heal each other by whole ranges. `TestDamageIsRepairedFromPartialReplicas` now partitions two of them, and fails. |

## Measurements

Single runs of `small-write` on real processes, on a shared 32-core VM with a load average of 50-70,
so they show only the order of magnitude.

| Case | Result |
| --- | --- |
| 3 servers, 7,600 overwrites/s each | Following the feeds and applying deletions took 0.37 of the server's 4.5 CPU seconds in a 3 s profile, about 16 us an overwrite. By extrapolation, 20,000 a second need a third of a core while the index is cached. |
| 4 servers, 4,000 writes/s, one paused for 13 s | Healthy 7.1 s after it resumed |
| The same load, one server wiped (about 200 MB) | Healthy 8.5 s after it started |

Repair fetches 32 ranges at a time and waits for each to be durable, which gave some 5,000 small
fragments a second here. Fetching many small ranges in one request would raise that.

## A missing third copy in a test

`TestBlockSupersededBeforeFeedStartsIsDeleted` failed in 1 of 2,400 runs: `status` was healthy, and a block had two copies. The block was not the one under test,
but the edge block from the setup. A put returns after two copies, and the feed repairs a missing third. The test moves a feed's cursor by hand, and so
skipped that record. A real server sets its cursor only at its start or after a trim, and then lists its groups. So the test was wrong.

With that third copy withheld, the old test failed 20 of 20 runs. The new one reads the feed before it skips, and passed 20 of 20. It still fails
20 of 20 when the fault that it guards against is put back.
