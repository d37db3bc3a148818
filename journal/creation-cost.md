# The cost of a creation

## Problem

On 85 servers, 2,400 clients created 5,600 files/s in one volume. Its names are in one shard, whose applier took 105 µs for each. The target is 15,000/s.

The figures here are from 4 cores of a 32-core VM whose load average from other work was 25 to 125. Only ratios count.

## The applier

`BenchmarkApplyCreation` prefetches and applies 300,000 creations of 2,400 clients in entries of 64, with the database in tmpfs. Each row adds to the one before. Three alternating runs, in µs:

| Change | Elapsed | Under the shard's lock | CPU time | Allocations |
| --- | --- | --- | --- | --- |
| Before | 36 / 38 / 43 | 36 / 38 / 42 | 53 / 59 / 59 | 98 |
| Prefetch the slot, inode, entry and audit name, and a snapshot's versions of them | 37 / 32 / 40 | 29 / 25 / 28 | 78 / 71 / 75 | 119 |
| Do not read the audit record of a file that has no audit name | 28 / 30 / 27 | 20 / 21 / 18 | 64 / 68 / 58 | 120 |
| Prefetch while an entry applies | 22 / 32 / 22 | 21 / 29 / 21 | 60 / 73 / 58 | 120 |
| Write the inode once, decode the parent once, and wrap the writer only under a snapshot | 20 / 30 / 22 | 19 / 27 / 21 | 56 / 67 / 63 | 87 |

So one shard applies about 46,000 creations/s instead of 26,000, for the same CPU time. The last row's gain in time is within the noise.

I expected prefetching alone to halve the time, and it gained 3%. Its workers took the store's read lock for each key, so they stood still during each entry and the applier then waited for them.

The stored bytes are unchanged: 60,000 random commands, with and without snapshots, holds and the audit, gave the same results and records before and after.

The three remaining reads of absent keys take 7 to 13 µs each, and none can go. A client chooses the file's ID, so it could reuse that of another inode, or of a removed file whose name the audit keeps.
The rest is spread over hash lookups that miss the CPU's caches, and decoding.

## The bound on unapplied changes

[That bound](admission.md) followed the latency of a whole proposal, with a target of 5 ms plus twice the shortest. At full size a round takes 2 ms when idle and over 10 under load, so by calculation it would stay at
its floor of 64, and a volume at about 5,300 creations/s, with any applier.

It now follows the time from an entry's commit until it has applied, which is the wait that it is meant to bound. On the virtual clock, after the round has grown from 2 to 40 ms under 300 clients, 189 creations complete
per round instead of 54 (`TestLongerRoundsAdmitMoreCreations`). The cost is that it no longer slows an import that lengthens the round in other ways, such as by filling the leader's network.

**With a target of 5 ms, 29 servers reached only 6,500 creations/s** beside 16,000 mutations/s of `mixed` (one run, on busy hosts), with seconds from 2,600 to 11,000. The profiled applier spent a quarter of its time on them, and a creation
waited 340 ms. So the limit stayed between 64 and about 150, by calculation. I infer that the waits for a processor and for the prefetch workers alone take about 5 ms there: without an import, an entry applies 1.3 to 2.3 ms
after its commit, and 6 to 8 under overload. The target is now 15 ms, against a p99 of 75 for `mixed` alone. That value was chosen without a further run on many machines.
The five slowest seconds were consecutive. A write-back was due then, and one metadata machine lost 15 to 33% of its CPU time to its host; the data cannot separate the two.
With 15 ms, scale2 passed twice here, with medians of 65 and 31 ms and p95s of 173 and 150.

On 3 metadata, 12 storage and 6 client machines, 1,800 clients then created **10,800 files/s** beside 9,000 mutations/s, in one run. A log of the gate showed a limit of 150 to 830, far above its floor, and a median delay of
14 to 22 ms. With a floor of 512 the delay was 25 to 60 ms. So the bound follows its target there, and the metadata machines' CPUs, of which 29% were idle, limit the rate: a quarter of the leader's time went into prefetches of absent keys.
`mixed` had a p99 of 463 ms in that run, in which one metadata machine lost 45% of its CPU time to its host, and 132 ms in another. The full size was not repeated.

A floor of as many changes as the applier needs 15 ms for would also hold through stalls of other causes. It was not built, because on a saturated machine even a floor of 128 [did not protect the reads](admission.md#logs).

## Eviction from the file audit

At the target, one device reaches its limit of 1,048,576 audit records in 70 s. Past that limit each creation evicted a record, with a scan. Within an hour records are ordered by
file ID, so a new one often preceded the evicted ones, and moved the start of the next scan back over all their deleted keys. The cost grew with the number of evictions.

From feature level 4 on, such a record is evicted without a scan, and one scan evicts 65 records. Over the first 104,000 creations past the limit, **eviction takes 22 µs for each instead of 330** (one run each).
Most of that should be the read of the evicted file's name, which nothing prefetches.

The leader also prefetches a batch of records of reads before it proposes them. Up to 1,536 cold keys were read under the shard's lock. Only the count of such reads was checked, which is now 0; followers still make them.

## The whole path

`small-files` with 600 clients, 3 + 3 servers and a round trip of 3 ms saturates the 4 cores, so it shows the total CPU time and not the applier's limit. The later build also has other changes, such as direct puts.

| | Before | After |
| --- | --- | --- |
| Creations/s | 2,137 / 1,871 / 2,035 | 2,098 / 2,046 / 2,721 |
| CPU time of the metadata servers, µs | 666 / 761 / 719 | 663 / 650 / 513 |
| scale2: the reads' median and p95, ms | 41 and 142; 45 and 113 | 46 and 143; 44 and 209 |
| scale2: creations/s | 2,006; 1,555 | 1,943; 2,396 |

A file takes three steps (put, commit, name) and two Raft commands, in different shards. I removed none. A name that overtook the commit could refer to no contents. One command would put the maps of all new files in the volume's
shard. And 2,400 clients at three steps of 12 ms could offer 66,000/s.

## A commit

Under overload at full size, applying took a third of a metadata server's CPU time: 13 of 62 s in commits, and 2.6 s in audit records. Half of a commit's time was hash lookups of keys that are in memory but not in the CPU's caches.
Reads of Pebble were 2% of the total, and write-backs and compactions 7%.

A benchmark with 9 shards, 72 volumes and 9,000 sessions gave a similar profile. Four alternating runs, in µs per commit, and as a ratio to the benchmark's other work, which removes most of the noise:

| Change | Applying | Mean ratio |
| --- | --- | --- |
| None | 7.7 / 10.0 / 8.1 / 9.6 | 1.15 |
| Flat hash tables instead of Go maps as the cache's index | 8.5 / 8.8 / 7.3 / 9.1 | 1.11 |
| Also a small table in each store for keys such as a volume's fence | 7.9 / 7.9 / 6.2 / 9.4 | 1.07 |

I expected a fifth and got 7%, or 2% of the server's CPU time, for a second cache that must be kept coherent. **Neither is kept**; 0e374a0d has both, and the benchmark. What remains is a chain of dependent misses for each of the slot,
the file's record and the page. Overlapping those of an entry's commands was not tried.
