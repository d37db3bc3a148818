# The garbage budget amplified stalls

## Problem

Steady runs of `mixed` differed by a factor of two, and were thought to meet a limit on the disk's bytes. All cluster figures are from a VM with 32 AMD EPYC vCPUs, journal-less ext4 with `discard` on a virtio disk,
`dev up`, 512 clients and 2 GiB. **Each is one run, and the host took up to 5.6 vCPUs away.**

## The disk limits syncs, not bytes

Nine appenders overwrote files with `O_DIRECT` and `O_DSYNC`:

| Bytes per write | 4 KiB | 32 KiB | 64 KiB | 256 KiB | 1 MiB |
| --- | --- | --- | --- | --- | --- |
| Syncs/s | 20,000 | 19,100 | 16,000 | 9,200 to 9,900, for 60 s | 3,800 |
| MB/s | 82 | 625 | 1,047 | 2,400 to 2,600; buffered 2,000 to 2,100 | 3,970 |

Six writers of 64 KiB got 440 to 500 MB/s from new files, preallocated or not, and 730 to 840 from old ones. A prototype with only the I/O of `mixed` made 55,600 mutations/s with AIO, 51,400 with a buffered writer thread
and 47,800 with a direct one. So AIO could gain at most a tenth, and [needs a cache](storage-fast-path.md#direct-io-does-not-pay). It stays out.

## The feedback

10 s after a warm-up of 20 s, before the change. "Paced" is [below](#not-kept-pacing-the-syncs).

| Run | Mutations/s | p99 ms | Put, copied MB/s | Discarded MB/s | Storage syncs over 10 ms per second |
| --- | --- | --- | --- | --- | --- |
| Closed loop | 11,300 | 165 | 222, 224 | 91 | 79 |
| The same | 20,400 | 85 | 374, 158 | 127 | 80 |
| Paced at 1.5 ms | 16,400 | 82 | 295, 221 | 286 | 50 |
| Paced at 3 ms | 24,200 | 44 | 448, 84 | 19 | 1 |
| On tmpfs | 19,900 | 53 | 387, 125 | | 0 |
| 16,000 offered | 13,300 | 4,272 | 183, 198 | 190 | 70 |
| The same, paced at 1.5 ms | 16,000 | 25 | 310, 151 | 19 | 0 |

The garbage beyond 1.5 times the data was four times the excess of the last 2 s of puts. So a dip of a tenth took away a fifth of the data's size. Compaction copied to free that much, the spares were deleted, and the puts went
to new files, all of which deepened the dip.

The budget is now the puts of the last 10 s, which is the period that the promise names. It starts above 0.39 of the data, ends at once below 0.36, and between those falls with a time constant of a minute.

One store on an in-memory disk, under uniform overwrites that stop for 1.5 of every 10 s. c is the fraction overwritten in 10 s. A cell has the log bytes per byte put, the bytes of deleted files per byte put, and the peak log size over the data.

| c | Before | The old slope, with the slow decay | **The last 10 s, with the slow decay** |
| --- | --- | --- | --- |
| 0.33 | 3.93, 0.29, 1.49 | 3.88, 0.28, 1.49 | 4.08, 0.23, 1.47 |
| 0.37 | 3.14, 0.59, 1.85 | 2.03, 0.39, 1.94 | 1.66, 0.31, 1.97 |
| 0.41 | 2.53, 0.75, 1.79 | 1.93, 0.77, 2.12 | 1.50, 0, 2.09 |
| 0.57 | 1.79, 0.79, 2.35 | 1.29, 0, 2.55 | 1.34, 0, 2.45 |
| 1.00 | 1.23, 0.45, 3.35 | 1.09, 0, 3.57 | 1.13, 0, 3.22 |

**Where the bound of 1.5 applies, nothing has changed, so the goal of 2.5 device bytes per byte put is still missed there.** The [second log](tail-latency.md#compaction) is not built: its model gains 18% at best.

## Fewer checkpoints

In a steady profile, Pebble took 9% of the storage servers' CPU time and copying 5%. Each round ends with a checkpoint, and its limit of 1/32 of the data to copy made most rounds repeat. A round may now also copy a quarter of
the extra garbage. In one pair of runs on a busy machine, the rounds of six servers fell from 4.6 to 2 per second, and Pebble's share to about 6%.

## Result

Both changes, alternating with the same commit without them, 12 s after 27 s. The host took 0.1 to 1 vCPU away.

| Load | Mutations/s | p99 ms | Storage CPU µs | Copied per byte put | Device bytes per byte put | Discarded MB/s | Disk use over the data |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Closed loop, before | 21,600 / 17,700 | 58 / 86 | 329 / 348 | 0.39 / 0.67 | 1.64 / 2.00 | 25 / 255 | 2.3 / 2.1 |
| **After** | 26,100 / 24,200 | 49 / 60 | 275 / 274 | 0.26 / 0.22 | 1.49 / 1.51 | 24 / 34 | 2.4 / 2.5 |
| 16,000 offered, before | 16,000 | 66 | 408 | 0.65 | 2.04 | 27 | 2.0 |
| **After** | 16,000 | 93 | 399 | 0.42 | 1.77 | 14 | 2.2 |

The device's bytes include the metadata servers'. **The p99 at a fixed rate was worse in its one pair**, and I do not know why: that run still grew into new files, and its checkpoints were larger. The runs before also waited longer for the host.
After 20 s of `small-write` above the bound, `du` fell from 1.83 to 1.34 times the data within 10 s.

What remains is flat. Three quarters of a storage server's CPU time is its executor's, of which the store takes a sixth, and sockets, TLS and dispatch most of the rest. The log's writer takes 11 to 16%.

## Not kept: pacing the syncs

A throwaway build started a storage server's writes at fixed intervals. The rows above cannot separate its effect from that of the discards. On 12 CPUs of a busy machine, at about 12,000/s on a new cluster,
2 ms cut the syncs from 8,900 to 2,500 per second, the log's bytes from 436 to 342 MB/s, and the storage servers' CPU time from 316 to 270 µs (311 to 297 in another pair). The server's wait for a durable put rose from 1.6 to 2.5 ms.

A second version needed no setting: a batch of n ≥ 4 records delayed the next write until 0.4 ms × √n after its own start. It was switched on in even seconds of one run:

| Medians of the seconds | Paced | Not paced |
| --- | --- | --- |
| `small-write`, 16 clients | 4,800/s | 5,200/s |
| `small-write`, 64 clients | 5,100/s | 6,700/s |
| `mixed`, 512 clients | 10,500/s | 10,700/s |

So it trades latency for CPU time, and costs a few clients more than it gains many.
