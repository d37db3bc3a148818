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

## The cliff at a quarter

"The deletion delay puts 1.5 out of reach" above c = 1/4 was wrong: the delay alone costs 1.035 (1 + 0.55 c), which reaches 1.5 only at
c = 0.8. The rest was the policy. Each cell is the peak log size and the write amplification, from the same test with 200 ticks. The
variants never give up, and have a round interval and a least tolerance.

| c | Before | 1 s, 1/10 | 0.5 s, 1/10 | 0.5 s, 1/16 |
| --- | --- | --- | --- | --- |
| 0.25 | 1.54, 3.2 | 1.45, 3.7 | 1.40, 3.5 | 1.40, 3.6 |
| 0.33 | 2.36, 1.4 | 1.51, 3.9 | 1.45, 4.4 | 1.45, 4.5 |
| 0.40 | 2.50, 1.3 | 1.58, 4.2 | 1.50, 4.3 | 1.50, 5.0 |
| 0.50 | 2.68, 1.2 | 1.69, 3.9 | 1.59, 4.4 | 1.59, 6.2 |
| 1.00 | 4.04, 1.1 | 2.14, 3.2 | 1.97, 3.6 | 1.99, 4.8 |

The interval matters, because a round's copies and their sources exist together. A tolerance below a tenth only adds copying. I chose 0.5 s
and 1/10, and moved the point of giving up to about c = 0.45: beyond it, three times the disk writes still miss the bound.

On real processes at c = 0.3 (512 MiB, 2,700 writes/s, both builds at the same time, one run), `du` settled at 2.40 before and 1.43 after.
The median latency was 9.8 and 11.5 ms. The machine had a load average above 100 and stalled both for 5 s, so the tails say nothing.
I did not measure what the extra copying costs a saturated cluster whose c is between 0.25 and 0.45.

## Only reasoned about

- A smaller tolerance at rest. It would cost write amplification on large disks, where c is tiny and the bound already held.
- A shorter deletion delay. More readers would have to pin.
