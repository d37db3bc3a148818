# Write amplification, and overwrites on a nearly full disk

## Problem

Under Zipf overwrites a storage server's device wrote 4.2 to 5.6 bytes per byte put. With 76% live data on disks of 132 MiB, thousands of
overwrites failed with `ENOSPC`, although they added no data.

## Choosing a policy

A throwaway model had 131,072 blocks in segments of 1,024, and ran until every block had been overwritten 30 times on average. A segment has
the live fraction u and the garbage g. The figures are log bytes per byte put under Zipf(1.05), for three amounts of tolerated garbage.

| Victim with the highest | 0.15 | 0.25 | 0.40 |
| --- | --- | --- | --- |
| g, as before | 3.16 | 2.52 | 2.13 |
| g × age / (1 + u), the usual cost-benefit rule | 2.91 | 2.23 | 1.84 |
| g × age / u | 2.76 | 2.11 | 1.74 |
| **g × √age / u** | 2.66 | 2.06 | 1.72 |
| g² / the segment's measured rate of deletions | 2.67 | 2.06 | 1.71 |
| g × √age / u, with a second log for the copies | 2.54 | 1.97 | 1.64 |

Under uniform overwrites all of these are within 2%. The measured rate needs state and gains nothing, and a second log gains 5%. Age is counted in
segment numbers, so it needs no clock and survives a restart. [An earlier trial of age](compaction-cost.md) had found little gain, presumably because it ran at
rates where there is little garbage to choose from.

The tolerated garbage was a quarter of the used bytes. It is now whatever keeps the files within 1.47 times the live data. In the real store
(`TestWriteAmplificationStaysBoundedUnderZipfOverwrites`):

| | Log bytes per byte put | Peak log size |
| --- | --- | --- |
| Neither change | 2.77 | 1.35 |
| Age alone | 2.40 | 1.35 |
| The budget alone | 2.46 | 1.42 |
| Both | 2.16 | 1.42 |

My first version broke the bound under uniform overwrites, with a peak of 1.56. Copies coexist with their sources until a round ends, and
nothing limited them. A round now ends after copying 1/32 of the used bytes, which brought the peak to 1.39. That limit then made rounds repeat forever on
segments whose only waste was padding, so a round is repeated only if it has freed dead blocks.

Three smaller changes were not measured separately. The active segment was sealed in nearly every round, which truncated recycled files; it now
must hold an eighth of the tolerated garbage. Spares outlive a round more often. And a disk with less than two reserves free no longer compacts everything: garbage may take half of the headroom.

## On real processes

Three storage servers ran `small-write` at a fixed rate, with a capacity of 2.5 times the data. One had ext4 on a loop device, whose written sectors I read
after three times the data had been put. The divisor is the 1.5 blocks that a write touches on average. Each row is one run, with both builds at the same
time, on a shared 32-vCPU VM with a load average of 75 to 150.

| Data, writes/s, clients | Device bytes per byte, before | After | `du` over the data, mean (peak), before | After |
| --- | --- | --- | --- | --- |
| 60 MiB, 50, 8 | 5.4 | 3.8 | 1.36 (1.41) | 1.45 (1.47) |
| 600 MiB, 500, 8 | 5.5 | 3.7 | 1.35 (1.48) | 1.44 (1.50) |
| 120 MiB, 100, 32 | | 3.8 | | 1.45 (1.46) |
| 1,200 MiB, 1,000, 32 | | 3.4 | | 1.45 (1.50) |

The machine stalled the larger runs for 3 to 5 s, which presumably caused their peaks. A first version that left no room for two spares averaged 1.49.

**The goal of 2.5 was missed.** The last run put 7,100 bytes of records per write, more than the divisor assumes. Per byte of those, the device wrote 2.96:

| Part | Bytes |
| --- | --- |
| The put | 1.00 |
| Compaction | 1.40 |
| The page that each sync writes again, at 0.63 syncs per write | 0.36 |
| The rest: the index, ext4's journal and zeros | 0.20 |

At this size, delayed deletions, spares and reserve files leave garbage only about 0.31 of the data. At 26 TB they vanish and leave 0.41, for which the model gives 1.97
instead of 2.40 under a distribution like the benchmark's. That extrapolates to about 2.5. Getting well below needs more disk, or punched holes and so aligned blocks.

## Waiting for space

| Option | Assessment |
| --- | --- |
| Block the put in the store | Reasoned about. It would stall the connection's reads, and look like a hung disk. |
| Clients retry every `NoSpace` for a while | Reasoned about. A disk that is really full would answer late, every time. |
| **Answer `Overloaded` if freeing garbage will make room** | Built. Clients already retry that, under the same write ID, so the retries leave no orphans. |

The estimate counts the garbage that compaction would free, the server's delayed deletions, and the puts of the last two seconds, whose
deletions the feed may not have delivered yet. The same estimate, without the last two, is the free space that `df` shows.

At 200 overwrites/s on the disks of 132 MiB, one run each, the errors fell from 5,742 to 0 and the rate rose from 126 to 200. The 99th percentile was 2.6 and 3.1 s.
The device wrote 26 and 17 bytes per byte, since garbage has only a few percent of such a disk.

I first let a put wait if it alone would fit. `TestFullDisks` then never ended: each one-byte append superseded a block, so a full disk
accepted a few every 6 s. A disk now counts as full unless 1 MiB will be free.
