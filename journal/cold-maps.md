# Maps that exceed memory

## Problem

At 700 TB the maps do not fit in memory. The target is 40,000 mutations/s to uniformly chosen files, with maps of ten times the memory.
[Earlier runs](scale.md#cache-misses) had the database in the page cache, and still applied cold commits at a tenth of the cached rate.

**One server that holds every shard reaches 18,000 to 21,000/s, half of the target.** A cold commit costs two disk reads: the file's record
and the page. What did change is that cold reads no longer delay other commits, and that a cold large file's map is a sixteenth of the records.

`BenchmarkColdMaps` runs 10 shards through Raft with one replica, 100 callers each. It reads sstables with `O_DIRECT`, so its budget of 128 MiB is all the
memory that caches maps. 1,200,000 files of 32 extents take 12 to 17 times that on disk, growing from run to run, and 100,000 take 1.4 to 3.5 times.

## No disk read under the store's lock

A lookup held the shard's read lock over its disk reads. A waiting commit then blocked all later lookups too. Now a lookup first runs against a reader that takes
the lock only to check memory and to fill the cache. The fill is skipped if a write-back may have cached a newer value meanwhile. The apply loop uses that reader
256 commands ahead, on 64 workers for all shards. Before, each shard alternated between reading 64 commands' keys on 8 goroutines and applying them.

Only reasoned about: restarting a `View` after each miss is quadratic and needs callbacks without side effects, and releasing the lock within a `View` needs versioned write buffers.

An idle virtual machine with 32 vCPUs, three alternating runs, in thousands per second:

| Load | Files | Before (fe19dc0) | After | Reads per operation | CPU µs, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| One shard's cached commits, beside 8 cold readers | 1,200,000 | 1.4 / 1.5 / 1.3 | **36 / 37 / 41** | | | |
| Lookup, then commit | 1,200,000 | 12.6 / 13.2 / 11.8 | **18.5 / 18.3 / 20.2** | 2.0, then 2.2 | 479-521 | 582-650 |
| Commit alone, as on a follower | 1,200,000 | 20.3 / 22.9 / 22.1 | 20.7 / 20.4 / 21.3 | 2.0 | 417-484 | 451-481 |
| Lookup alone | 1,200,000 | 31 / 36 / 32 | 35 / 32 / 31 | 1.8 | 240-301 | 279-312 |
| Lookup, then commit | 100,000 | 25 / 25 / 22 | 31 / 31 / 34 | 1.1, then 1.2 | 304-333 | 361-412 |
| Commit alone | 100,000 | 47 / 46 / 44 | 43 / 43 / 47 | 0.9 | 231-239 | 210-251 |
| One shard's cached commits | 100,000 | 57 / 61 / 59 | 57 / 51 / 63 | 0 | 34-40 | 40-51 |

The first row's p99 fell from 104-116 ms to 5-6 ms. The second row's doubled, from 109-121 ms to 181-245, at the higher rate of a saturated closed loop.
The last row runs right after "lookup, then commit", which leaves more to compact in the new build; that probably explains its CPU time, but was not isolated.
`BenchmarkApplyCommit` gave 5.2 / 5.0 / 5.6 µs before and 5.2 / 6.2 / 4.4 after. A cached lookup now reads its keys twice, which was not measured alone.

I expected the pipelined apply loop to raise the rate of commits alone, and it did not: ten shards already had 80 reads in flight. It stays because it also
reads outside the lock for a short backlog, and when only an eighth of the commands miss. The limit appears to be the disk. Lookups alone reach 57,000 to 64,000 reads/s,
and a C program got 44,000 to 62,000 with 64 threads on a busy machine of that type. 40,000 commits/s need 80,000, beside the compactions.

Namespace commands, deletions and sweeps still read under the lock, and so do lookups for the retained extents of a pin or snapshot.

## Pebble's settings

Single runs on a machine with a load average near 300, so only the reads are reliable.

| Variant | Reads per operation | kB read | CPU µs | Verdict |
| --- | --- | --- | --- | --- |
| Lookups, 1.6 GB in about 260 tables, 128 MiB | 1.95 | 15.7 | 254 | |
| At most 64 open tables | **6.24** | 25.5 | 707 | The default of 1,000 has this effect from about 6 GB (extrapolated). The limit is now half of the descriptors that connections leave, up to 65,536. |
| 32 MiB more block cache | 1.85 | 14.8 | 260 | Too little to change the split of the budget. |
| 32 block cache shards instead of 4 | 1.93 | 15.5 | 241 | Within the noise. |
| Commits, 392 MB, 32 MiB | 2.11 | 17.0 | 418 | |
| Blocks of 16 KiB instead of 4 | 1.99 | 39.6 | 478 | No. |
| Index blocks of 256 KiB | 2.07 | 16.8 | 467 | No. |
| Snappy | 2.15 | 13.8 | 429 | 36% smaller, but no fewer reads. The benchmark favours it: its sealed lengths are zeros, and it has no sealed attributes. Worth measuring on real data. |

Bloom filters were already on. I suspected that they and the indexes fall out of the block cache, but that needs far larger maps: a lookup costs 2.1 reads at 25 times
the memory, 2.9 at 98 and 4.2 at 393. The earlier 220-650 µs for a lookup from the page cache did not reproduce with 1 million files (32-40 µs). That run had 10 million and 11 GB,
so the limit on open tables is the likely cause. It was not repeated.

## One record for a stripe

| Option | Outcome |
| --- | --- |
| One record for a whole extent | Reasoned only. Its stripes are in different placement groups, so `ListGroup` would need an index, and finding a block a seek. |
| A stripe is either one record or 16 pages | Reasoned only. The first small write stores 16 records, and each append's edge block splits the next stripe. |
| A stripe record holds only the pages that an extent fills | **Built.** A small write moves one page out, and a large write moves pages back. |

The record reuses the page's encoding, with pages as the unit. Scans expand it and merge its pages into key order, so listings, page tokens and digests see the keys that they saw before.
A listing therefore cannot miss an extent that changes its form. Each shard switches at one log entry, which its leader proposes at feature level 1, so commits need no new field.
Existing pages are converted only by being overwritten.

`BenchmarkLargeFiles`, 512 GiB in extents of 2 GiB, three runs on a busy machine:

| | Pages | Stripe records |
| --- | --- | --- |
| Database per GiB, of which about 20 kB is the change feed (derived), kB | 255 | 38 |
| Applying and persisting a GiB, ms | 7.7 / 7.1 / 8.1 | 1.0 / 1.0 / 1.1 |
| The first small write to a page, µs | 22 / 25 / 19 | 16 / 17 / 14 |

`TestModel` enables stripe records from the start, midway or never, and now also punches holes and checks a listing's order. Of six planted bugs, five failed all 36 seeds that
have stripe records, and one failed 7.

## The shards of the block cache

The row of 32 shards above was wrong, because an overloaded machine runs few readers at once. Pebble makes 4 shards per processor only if each gets 4 MiB. The cache now has that size, and reserves the excess.

`BenchmarkColdMaps/commit` with 600,000 files and 64 MiB, on an idle VM with 32 vCPUs. Single runs of 80,000 commits, in this order; the first also compacted the new database.

| Shards | Readers | Commits/s | CPU µs | Reads per commit | p99 ms |
| --- | --- | --- | --- | --- | --- |
| 4 | 64 | 11,908 | 836 | 2.3 | 128 |
| **128** | **64** | **30,302** | 315 | 2.05 | 78 |
| 128 | 256 | 30,844 | 323 | 2.08 | 176 |
| 4 | 64 | 20,120 | 472 | 2.10 | 170 |
| 128 | 512 | 25,709 | 339 | 2.06 | 188 |
| 4 | 256 | 22,671 | 392 | 2.02 | 381 |

That is 1.5 times the rate, so **the target of twice is missed**. 62,000 reads/s is what the disk gave before. More needs one read per commit, with a small file's record beside its pages, which changes the format.
