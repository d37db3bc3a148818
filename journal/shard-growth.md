# Adding shards to a running cluster

## Problem

A file's shard was its ID modulo the shard count, which could therefore never change. A cluster that began with 4 shards could use at most 4
cores to apply commits and 4 servers to lead them, however many servers [were added](shard-moves.md).

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|-|-|
| Start every cluster with many shards | It does nothing for existing clusters, and few servers batch better with few shards. |
| Split a shard by one more bit of the ID | It would spread existing files too. But the outcome table, the change feed with every storage server's cursor, the digests, the tombstone queues and the snapshots are all per shard, and each needs its own handover. |
| New volumes use all shards | A customer's one large volume would never gain. |
| Store the shard in the inode | Storage servers and `fsck` find a fragment's shard from its file ID alone. |
| **The ID of a file in an added shard names that shard** | Chosen. |

The route stays a pure function of the ID and the initial count. So no node can have a stale one, and nothing moves.

## The tag

Stored IDs use all 128 bits at random, so a tag can only be improbable, and each of its bits is one less for uniqueness. For 10^9 files, computed:

| Tag bits | Random bits | An old ID looks tagged | Two new IDs collide, in one volume on 64 added shards |
|-|-|-|-|
| 40 | 80 | 9e-4 | 6e-9 |
| 48 | 72 | 4e-6 | 2e-6 |
| **56** | **64** | **1e-8** | **4e-4** |

The first would make a stored file unreachable, and the second only fails a creation, so the tag has 56 bits.

The first design put the tag in the XOR of the ID's halves, so that each half stays uniform. The mount's inode number is that same XOR, so all files
of a shard would have had one number. The tag is now the difference between the high half and an even multiple of the low one.

A volume ID has 64 bits, too few for a tag, so directory trees stay in the initial shards.

## Opening a shard

An empty shard would accept what the others refuse: expired sessions, retired key epochs, and blocks put under an old placement map. So it
takes no file until:

1. every existing group has the new topology in its log, so that snapshots, revocations and the release of locks wait for the new shard too;
2. it has copied the sessions, the access log and the placement fences.

The placement map then carries the new count. Storage servers read the new change feed from its beginning, and need no reconciliation.

## Costs

- New files are spread evenly over all shards, so the initial ones stay the largest, and the planner counts groups, not bytes.
- A client of the first release would send the abort of a tagged file's operation to the wrong shard, and report a mutation that had applied as
  failed. Such clients are refused once shards are added.
- A backup keeps its file IDs, because ciphertext is bound to them. The target of a restore needs as many shards.
