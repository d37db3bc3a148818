# A review of shard moves, drives, digests and the log archive

Five server designs arrived together: [shards on subsets of the servers](shard-moves.md) with [added shards](shard-growth.md), [several drives](drives.md),
[group digests](group-digests.md), stripe records with [prefetching](cold-maps.md), and [the log archive](catch-up.md). A reader who had written none of them
looked for losses, wrong answers, stalls and unbounded growth. It found no loss of data. Each fault below had a failing test before its fix.

## Faults

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| A key rotation timed out while every quorum existed. | A server read its own replica of another shard whenever it had one. The target of a move that is redirected keeps its replica until the move ends, but gets no entries. Quotas, session cleanup and `stat` read the same way. | They ask the shard's servers unless this is one of them. | `TestReplicaOfAbandonedMoveDelaysNoKeyRotation` |
| A volume grew past its quota. | A remote shard without a quorum answered no poll, and an idle volume's counts are forgotten, so the shard counted as empty. | After a failed linearizable query, any replica may answer. Refusing growth would have made each shard depend on all others. | `TestQuotaCountsRemoteShardWithoutQuorum` |
| One inode stopped the deletion of other files for good. | Its ID named a shard that did not exist. A batch of tombstones was routed by its first file, and all volumes share the queue. | The creation is refused, and a delivery names its shard. | `TestInodeOfAbsentShardIsRefused`, `TestTombstoneOfAbsentShardDelaysNoOther` |
| A session's cleanup took a round trip per created file, while other sessions' locks waited. | A local read in a loop had become a remote one. | One query per step: 8 to 13 for 400 files, from 247. | `TestSessionCleanupQueriesInodesInBatches` |
| `fsck` spent two timeouts on every range of a failed drive. | The server now answers `Unavailable` for those. `fsck` skipped only servers that answer no ping. | After one timeout, a group on that server gets one attempt per range. | `TestOldDriveLosesItsGarbageAndSuppliesOnlyCopy` |
| A client rejected intact copies of its own edge block, and fetched it again. | The state that a commit predicts lacked the block's key epoch. | It has it. | `TestReadOfOwnEdgeBlockFetchesItOnce`, which failed in 2 of 3 runs |

The first four have one origin: a call that used to read a local replica kept its signature when it became remote, so its callers kept their assumptions.

## The simulation

Of 1,170 new seeds, one failed: a leased read reported intact data as corrupt. That was the last fault of the table. Commit b86c74e had just stopped
leases from using the predicted state, but the prediction was still wrong.

`TestSeedsWithShardMoves` adds shards, but it creates the files of its histories first, so none was ever in an added shard. `TestSeedsWithAddedShards` closes that gap.
In its first 100 seeds, 2,336 of 5,740 new files went to shards that opened during the faults. All 190 seeds passed. Its first version left one block
stored in 3 of 40 seeds. That was the test's mistake: the contents of a canceled creation stay until the session ends, and it never closed that client.

## Changed tests

The removed lines of the test files were read commit by commit, except in two commits that moved and renamed code. For those, only the lists of test names were compared.

| Change | Verdict |
| --- | --- |
| The test of an old drive lost its second half, which required `fsck` to report the unreadable blocks. | **Loosened.** That half failed because of the `fsck` fault above. It is restored unchanged. |
| The mount's tests run with `--leases on`. | Most no longer cover a mount without leases. The whole package passed once with `--leases off`. |
| A client that connects during an overload now gets one fast call before it must count as nearby. | The behaviour changed with the threshold: one that never sees a round trip below 10 ms uses the relay. |
| Tests of `--cache-timeout`, of relayed nearby batches and of backups without a snapshot are gone. | So are those features. |
| The others | As strict or stricter. |

## Suspicions that reading dismissed

- A leader that has not heard of a new shard could queue its tombstones for the wrong one. But shards open only after every group has logged the topology.
- A storage server that does not know a shard could take its blocks for garbage. They stay pending, and the shard's feed is read from its beginning.
- A prefetch could cache a value that a write-back has replaced. It checks the frozen buffer and the count of write-backs under the lock.
- A block on two drives could cancel a missing one in a digest. The two would have to be the same block.
- A server with a failed drive could keep a reader of a collected version waiting. Clients treat it like a server that is down.

## Open, and not tested

- A storage server reconciles a group with all shards or not at all. So one shard without a quorum stops the refilling of an empty disk and every placement move, also for
  the files of other shards.
- A temporary snapshot is not published, so nothing confirms that its coordinator still led. One that was deposed, and heard of no new topology while a shard
  was added and opened, could cut a snapshot that lacks this shard. All of that must happen within 10 s. The coordinator now reads the
  open shards linearizably after the cut. [A test](bugs/known9-untested-fixes.md) produces that race.
- A lookup or commit of a made-up ID that names an absent shard fails only at its timeout.
