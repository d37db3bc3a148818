# Sites whose histories have forked

**Problem.** Testers lost snapshots, holds and whole volumes in over 20 ways ([site2](bugs/site2-failback-erases-held-snapshot.md), [dr7](bugs/dr7-failback-skips-lost-commits.md),
[dr9](bugs/dr9-promotion-purges-whole-volumes.md) and others). One snapshot ID stood for all that the other site had, a standby destroyed data on that inference, and nothing checked the result.
The options were rejected by argument; only the chosen ones were built.

## What proves a deletion

| Option | Assessment |
| --- | --- |
| Absence from a scan | The bug. |
| Nothing: keep whatever a scan lacks | Each failback would keep every snapshot that the successor's schedules had expired, for good. |
| The audit log | It is permanent, but has names and no IDs, and names are reused. |
| A table of tombstones | It grows without a bound unless the standby trims it, which is what the catalog's log does. |
| Replay the log from before the scan | A recovery writes to the catalog without logging, so old records could undo it. |
| **IDs in the log, sent before a scan** | Chosen. A detached primary logs nothing, so what it deletes stays in the other site. |

Shards cut snapshots in the order of their IDs, so a site can never get one that is older than its newest. Copying it under a new ID would change the IDs that backups refer to, and make an old instant the checkpoint.
So `switch` refuses and names it, and `--allow-differences` leaves it behind.

The new behaviour depends on `Site.feature_level`, which the leader puts into each site command. So an old mirror gets it too, and replicas agree.

## Always promotable

A scan stages only the records that differ, and applies them in one command. That also gives one place to refuse a purge of a held volume, or the end of a disabling or wall.
The checkpoint had two jobs: the base of a round, and the target of a rollback. A former primary now always has a target, and a base only if every shard of both sites has it.
Comparing recovery numbers would be cheaper than asking the shards, but a shard's recovery is recorded late.

## Verification

`switch` walks both sites with the round's own code, which reports a difference where it would import. Digests kept by the shards would be faster, but each site has its own generations, so every commit would maintain a second one.
It does not repair: after dr7 the damaged site can be the primary. It compares neither the contents of snapshots nor the tables of members.

| 2,000 empty volumes, one run each, on 4 cores of a machine with a load of 100 | Before | After |
| --- | --- | --- |
| `switch`, and its time without service | 0.8 s, 0.44 s | 3.8 s, 2.4 s |
| A failback by `switch`, and its time without service | 2.4 s, 0.48 s | 6.0 s, 2.4 s |

1.9 s of each is the [wait for read leases](bugs/dr13-read-lease-outlasts-switch.md). Large volumes were not measured.

A model later measured 10,000 volumes of one file, on 3 cores and tmpfs of a machine with a load of 39 to 132, in two runs each. The later builds precede the [comparison of snapshots and members](bugs/switch1-snapshots-and-members-not-compared.md).

| | 1509c7b3 | 49c4e970 and 3bba9521 |
| --- | --- | --- |
| Median lag when idle | 0.6 s | 0.6 s |
| Median lag with 4 busy volumes | 7.6 to 8.0 s | 8.2 to 8.6 s |
| `switch` | 2.3 and 1.9 s | 25.0 and 20.2 s |
| Of that, without service | 1.1 s | 3.2 and 2.8 s |

## Random histories

`TestRandomHistories` has 50 steps per seed. Its first 600 seeds found [site21](bugs/site21-failback-loses-explicit-time.md) and [site22](bugs/site22-lost-key-epoch-after-failback.md), and no missing block.
It has one volume, and no walls, recoveries or network cuts.
