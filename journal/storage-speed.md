# Storage server speed

## Problem

In `mixed` the six storage servers of one machine took over 500 µs of CPU per mutation. 40,000
mutations/s on 32 cores leave them about 130, or some 43 per put with its share of reads and deletions.
**That target is not met.** The changes below take about a quarter off and cut the tail latency by half
or more. What remains is mostly system calls and wakeups.

## Method

The machine, a 32-vCPU AMD EPYC VM with ext4, had a load average of 25 to 140, so consecutive runs were
not comparable. A throwaway generator therefore started one storage process per variant, with
`GOMAXPROCS=3`, and sent all of them the same requests at the same time: one-block puts over three TLS
connections, 0.4 gets per put, and a change feed that confirmed each put and superseded an older block,
80% of them in a fifth of the file. Figures are µs of process CPU time per put. Compare only within a table.

## Each change

5,000 puts/s, from 6 s after the start, three windows of 4 s. Each row adds one change.

| Change | CPU per put | Mean |
|-|-|-|
| Before | 118, 103, 114 | 112 |
| Gets inline with `RWF_NOWAIT`, and pooled response buffers | 106, 96, 114 | 105 |
| Bloom filter of the keys in Pebble | 100, 89, 103 | 97 |
| Cache keyed by hash, entries changed in place | 101, 87, 105 | 98 |
| Put requests read into pooled buffers | 101, 82, 93 | 92 |
| Filter consulted before the cache | 96, 86, 93 | 92 |

I expected the two cache changes to save 5%, because map probes were 6-8% of a profile. They saved
nothing measurable: the cost is the cache miss, which a smaller slot does not avoid.

Short runs hide the index. After 24 s at 20,000 puts/s, Pebble took a third of the CPU time: lookups for
deletions and for compaction's dead records, commits, and its own compactions. 12,000 puts/s, one window
of 10 s after 22 s:

| Change | CPU per put | In user mode |
|-|-|-|
| Before | 108 | 63 |
| Compaction skips records known to be dead | 101 | 54 |
| Generations three times as large (cache of 512 MiB) | 98 | 51 |

All changes together, 15,000 puts/s, three windows of 4 s after 22 s:

| | CPU per put | Put p99, ms | Get p99, ms |
|-|-|-|-|
| Before | 103, 121, 125 | 49, 55, 63 | 31, 39, 54 |
| After | 76, 94, 87 | 26, 22, 10 | 7, 12, 6 |

On a real cluster, one run of `mixed` on the saturated machine gave 384 µs per mutation at 8,500/s. The
cost depends on batching: the same binary took 60 µs per put when the machine was saturated and each
write call carried several replies, and 100 when it answered every request at once.

A group listing used to commit the write-back cache for each page of 1,024 fragments, so a
reconciliation would have disabled that cache for as long as it ran. It now commits once. I found this
by reading and did not measure it.

## The p99 of 11-18 ms

`Apply` took the store's mutex once per change, thousands of times in a row. A `sync.Mutex` lets such a
loop overtake a waiter for up to 1 ms, and a group commit waits once per put. With timers in the writer,
its callbacks took longer in total than its syncs; sealing and starting a segment took 3 ms, five times a
second. `Apply` now yields to waiting requests. `BenchmarkOverwrites` on an otherwise idle machine, three runs:

| | CPU per operation | p50, ms | p99, ms |
|-|-|-|-|
| Before | 25, 29, 34 | 0.9, 1.1, 1.2 | 11.1, 9.0, 17.3 |
| After, with spaced commits, without yielding | 22, 22, 24 | 2.5, 2.5, 2.6 | 7.3, 7.8, 9.0 |
| After, with spaced commits | 22, 22, 24 | 2.5, 2.4, 2.6 | 6.2, 6.5, 7.7 |

So the mutex explains about 1.2 ms of it. I did not separate the causes of the other 4 ms or so of gain.

## What failed: spacing group commits

Above 6,000 records/s the log started its syncs up to 2 ms apart (commit 5210d59). 20,000 puts/s:

| Conditions | CPU per put, without | With | Put p50 in ms, without and with |
|-|-|-|-|
| ext4, saturated machine | 59, 72, 61 | 59, 69, 63 | dominated by queueing |
| ext4, load average 24 | 91, 87, 78 | 94, 90, 69 | 1.5-2.3 and 2.6-3.1 |
| tmpfs | 99, 104, 101 | 87, 93, 89 | 0.3 and 2.0 |

When CPU time is scarce, batches are large anyway. When it is not, spacing costs 1 to 1.5 ms for a saving
that nobody needs. It was removed.

An ablation on a real cluster on an idle machine was lost to a mistake: the CPU counters were read
after the load had ended.

A second attempt ran on a whole cluster: `mixed` with 512 clients on 32 vCPUs, runs of 4 s. These are the runs in which the host took
5 to 7 CPUs away; others lost more.

| Variant | Mutations/s | Storage, µs per mutation |
|-|-|-|
| As shipped | 16,863, 16,717 | 245, 254 |
| Syncs at least 1 ms apart above 2,000 records/s | 17,783, 15,876 | 246, 258 |
| 1 MiB of zeros ahead instead of 256 KiB | 16,328, 16,018, 16,103 | 252, 250, 247 |

Neither helps. The servers already flushed only about 2,000 times a second for 50,000 puts, and more zeros added a third to the disk writes.

## Steady state

One server, 256 MiB of live data, 20,000 puts/s for 180 s, sampled every 20 s. From 40 s on, disk use
stayed between 2,675 and 2,759 MiB, about 30 s of puts, and resident memory between 1,429 and 1,532 MiB,
held there by the soft heap limit. No request failed. Write calls, less the replies, came to about 1.15
bytes per sealed byte, log, compaction and index included; multiply by three for the replicas.

The kernel charged the process 17-23 KB of disk writes per put once segments were recycled. I believe
that it counts whole large folios while ext4 writes only their dirty blocks, but the disk was shared and
I could not check. In a growing file at 5,000 puts/s, writing zeros ahead does add up to half again.

## Large transfers

Six servers on an idle machine, 16 clients, three runs of 3 s, in MB/s. The changes made no difference.
Three copies of the writes are 1.4 to 2.0 GB/s on one disk, about what it took from a single direct writer.

| | Before | After |
|-|-|-|
| `sequential-write` | 679, 553, 489 | 648, 562, 482 |
| `sequential-read`, from the page cache | 3,106, 2,943, 2,555 | 3,299, 2,998, 2,909 |

## A large index

`BenchmarkLargeIndex`, 20 million one-block entries without blocks, with a cache of 256 MiB, one run
each at a load average above 100. The index files were in the page cache.

| Fragments per file | 1 | 4,096 |
|-|-|-|
| Index bytes per fragment | 68 | 46 |
| CPU per insertion, µs | 9.6 | 10.2 |
| Pebble's write amplification | 4.7 | 6.1 |
| Lookup of a stored key, µs | 73 | 38 |
| Lookup of a new key with and without the filter, µs | 0.9, 32 | 1.0, 28 |
| Restart, ms | 47 | 219 |
| Rebuilding the filter in the background, s | 30 | 27 |
| Live heap, MiB | 183 | 134 |

The filter stops growing at an eighth of the cache, 64 MiB, which is 12 bits per key for 30 million
fragments and their headroom. Beyond that its false positives increase.

Opening a log of 100,000 segments, the most that the segment size allows up to 26 TB, took 0.9 to 1.2 s
with cached inodes. Restart time thus still grows with the data up to that bound. Neither the filter nor
the reconciliation delays serving: a request waits only for the first placement map.

## Not tried

- One request for several puts from a metadata server's relay. Per-request system calls and wakeups are
  now the largest cost, and only the sender can remove them.
- Recycling segments sooner. Until the first ones are recycled, about 25 s into a load, new page-cache
  pages made `pwrite` 18-21% of a profile; afterwards it was 4%.
