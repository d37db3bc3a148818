# The cost of compaction under load

## Problem

The benchmarks of `mixed` ran for 20 s at most, and [the tighter garbage policy](steady-garbage.md) had never run on a saturated cluster.
I ran a whole cluster and 256 clients on six CPUs of a shared 32-vCPU VM for 80 s, with 900 MiB of files. The bytes put in 10 s were
then about a quarter of the live data (c = 0.25), where rounds run every 0.5 s.

| Seconds | Commits/s | Storage, µs per commit | Metadata, µs per commit | Bytes in write calls per byte put |
| --- | --- | --- | --- | --- |
| 0-10 | 4,866 | 405 | 470 | 1.9 |
| 10-20 | 3,807 | 559 | 502 | 5.0 |
| 20-60 | 3,154-3,616 | 660-719 | 511-541 | 4.8-5.5 |
| 60-80 | 2,628-2,972 | 818-839 | 581-603 | 5.2-5.4 |

The 1.9 is page padding and the zeros written ahead. Other work slowed the machine in the last row, as the metadata column shows.
With 256 MiB of files, where compaction waits, a run of 40 s showed no such growth.

I expected the copying to be the cost. It was less than half of it. Each round writes a checkpoint, and each checkpoint dropped one of
the index cache's three generations. A cache sized for 1.2 million entries thus held those of the last 1.5 s. Gets left the
connection's reader, and deletions and moves read Pebble. Every second flush also started a compaction of level 0.

## Each change

Shares of the storage servers' CPU profile, which the machine's noise affects less than times. One run each; a row adds one change.

| Change | Pebble lookups | Pebble compactions | Storage over metadata CPU time |
| --- | --- | --- | --- |
| Before | 15% | 11% | 1.29-1.41 |
| A new generation takes over the previous one's entries | about 1% | 10% | 1.15-1.23 |
| `L0CompactionThreshold` of 16 instead of 4 | about 1% | 5% | 1.18-1.20 |

The first costs some slack on a full disk: deletions can pause after half as many changes as before. The second leaves up to eight
sublevels for a lookup that misses the cache, each with a Bloom filter. I did not measure that on a large index.

A round also deleted the spare segments just before its copies needed them. It now does so afterwards. `pwrite` fell from 10.3% to 8.2%
and unlinking from 1.6% to 1.1%, while copying rose from 12.7% to 14.7%. The peak disk use in the test did not change.

## What failed: choosing segments by age

Young segments lose blocks fastest, so I weighted a segment's gain by its age to the power p, as log-structured file systems do. Peak log
size and write amplification in `TestDiskUseStaysBoundedUnderSteadyOverwrites`, and in a copy of it with Zipf-distributed blocks:

| Overwrites | p = 0, as shipped | 0.25 | 0.5 | 1 |
| --- | --- | --- | --- | --- |
| Uniform, c = 0.12 | 1.41, 2.9 | 1.42, 3.0 | 1.42, 3.1 | 1.42, 3.2 |
| Uniform, c = 0.33 | 1.45, 4.4 | 1.45, 4.6 | 1.46, 4.8 | 1.48, 5.1 |
| Zipf, c = 0.12 | 1.42, 3.5 | 1.44, 3.2 | 1.46, 3.1 | 1.46, 3.1 |
| Zipf, c = 0.33 | 1.47, 5.1 | 1.47, 5.1 | 1.48, 5.4 | 1.50, 5.7 |

What it gains in one row it pays for in disk use. Presumably age says little here, because copies and new puts share segments.
A second log for the copies would separate old blocks from new. It was not built. The Zipf rows have four times as many blocks per
segment, so they cannot be compared with the uniform ones.

## On 32 vCPUs

`mixed` with 512 clients and 5 GiB of files, on a VM that ran nothing else, one run each. The host took CPU time away from both runs, at
different moments, so the rates cannot be compared.

| Storage over metadata CPU time | 0-10 s | 10-20 s | 20-30 s |
| --- | --- | --- | --- |
| Without the three changes | 0.52 | 0.97 | 0.96 |
| With them | 0.54 | 0.72 | 0.66 |

With the changes, a run of 80 s on the default 2 GiB made 7,700 to 12,100 commits/s with no trend, but the host took about a third of
its CPU time. Compaction still adds a quarter to a third to the storage servers' share.
