# Garbage under steady overwrites

Disk use must return to 1.5 times the live replicas after a slow storage server comes back. It did once the load stopped, but
on separate machines it stayed at 1.72 while the load continued.

## Cause

The slow server had nothing to do with it. Let c be the bytes put in 10 s over the live data; that run had about 0.12. The log held:

- the live blocks, with up to 4% of headers;
- 0.55 c of superseded blocks that wait for the 5 s deletion delay, which the store counts as live;
- the tolerated garbage: a quarter of both, plus c;
- another c that arrives until the next round, and that round's copies.

## Change

While c is between 1/64 and 1/4, rounds run every 2 s. Up to 1/4, the tolerance is a quarter of the used bytes *minus* c/2.
Above 1/4 the old policy stays: the deletion delay puts 1.5 out of reach there, and the blocks that compaction would copy are about
to be superseded. That includes a benchmark at its peak rate on a few GiB. I measured the two changes only together.

`TestDiskUseStaysBoundedUnderSteadyOverwrites` overwrites single blocks uniformly, the worst case, on a virtual clock.
Write amplification is the log bytes written over those put.

| c | Peak log size before | After | Write amplification before | After |
| --- | --- | --- | --- | --- |
| 0.03 | 1.42 | 1.32 | 2.45 | 3.43 |
| 0.12 | 1.74 | 1.41 | 1.79 | 2.94 |
| 0.18 | 1.93 | 1.46 | 1.60 | 3.07 |

With real processes: four storage servers on a shared 32-core VM, `bench --workload small-write --data-size 1GiB --rate 2000`, and one
server paused from 5 to 30 s. The figures are `du` of the storage directories over 3 GiB, sampled each second, from one run each.

| Seconds | Before, mean (peak) | After, mean (peak) |
| --- | --- | --- |
| 40-60 | 1.60 (1.66) | 1.40 (1.45) |
| 80-100 | 1.73 (1.78) | 1.40 (1.42) |
| 120-140 | 1.76 (1.79) | 1.41 (1.42) |

The 99th percentile of latency was 64 ms before and 162 ms after. An earlier run of the old code had 3.8 s, because other work
loaded the machine, so these runs do not show what the change costs. The kernel's `write_bytes` was useless for write
amplification: it varied from 200 to 1,700 MiB/s for about 36 MiB/s of puts.

## Only reasoned about

- A smaller tolerance at rest. It would cost write amplification on large disks, where c is tiny and the bound already held.
- A shorter deletion delay. More readers would have to pin.
