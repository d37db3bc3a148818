# The mount's data path

## Problem

After [the first measurements](mount-speed.md), the worst rows against CephFS that move file data were W4 at 30 ms (0.04x writing, 0.45x with
`--write-back`, 0.21x reading), W4 writing on a LAN (0.26x) and SQLite (0.47x). Parallel writes to one file had never been measured.

The experiments below ran on 6 CPUs of a busy VM, with one mount and the servers' data on tmpfs. They compare variants with each other only.

## What a call costs

`--debug` gave the FUSE requests per operation:

| Operation | Default | `--write-back` |
| --- | --- | --- |
| W1, W2 | `WRITE`. The kernel stops sending `FSYNC` after the first `ENOSYS`. | `WRITE`, `FSYNC` |
| W6 | 2 `GETXATTR`, 2 `SETATTR` | the same, and `FSYNC` |
| W7 | 3 `LOOKUP`, `CREATE`, `WRITE`, `FLUSH`, `RELEASE` | the same, and `FSYNC` |
| 1 MiB of W4 | 2 `WRITE`, because the buffer spans 257 pages | the same |
| One SQLite commit | 10 `WRITE`, 9 `SETLK`, 6 `LOOKUP`, 3 `GETATTR`, 2 `READ`, and one each to create, `chown` and unlink the journal | |

I expected waste here and found none that reaches the cluster. `GETXATTR` is [evidence of a truncate](stale-kernel-size.md), and `FLUSH` ends
`fcntl` locks. Both are answered locally. In W2 the mount and the load generator took 0.2-0.3 ms of CPU per write, of which go-fuse's read
and reply were 15% of the mount's part. So W1, W2 and W6 are the latency and CPU of the servers' two synced commits.

## Each change by itself

| Change | Measure | Without | With | Kept |
| --- | --- | --- | --- | --- |
| 32 puts in flight instead of 8 | `--write-back` at 30 ms, MiB/s | 140, 147, 150 | 213, 205, 224 | if the link is long and fast |
| | on a LAN | 414, 381 | 425, 434 | no |
| Each chunk carries its generation | read on a LAN, MB/s | 641, 661, 561 | 732, 672, 629 | yes, because the next row needs it |
| Reuse the check for up to 1 s | read on a LAN, MB/s | 569, 571 | 781, 823 | with `--cache-timeout` |
| | at 30 ms | 28 | 239 | |
| Read 32 MiB ahead instead of 16 | the same, at 30 ms | 181 | 248 | yes |
| Stale lookups for the prefetch | read on a LAN, MB/s | 732, 672, 629 | 776, 695, 674 | no |
| No copy from the chunk to the reply, as an upper bound | the same | 754, 905, 696 | 781, 877, 761 | not built |
| Keep `/proc/THREAD/syscall` open | 20,000 buffered writes of 100 bytes, s | 2.12, 1.93, 2.11 | 1.94, 1.99, 1.73 | no |
| Never read it, as an upper bound | the same | | 1.78, 1.68, 1.61 | no |
| | W2, CPU ms per write in the mount and load generator | 0.28, 0.21 | 0.21, 0.20 | |
| The client's own commits in flight do not mark a file as shared | 8 jobs on cached blocks at 30 ms, writes/s | 204, 194, 202 | 207, 201, 197 | no |

The read of `/proc` was my first suspect, at 10-25% of the mount's CPU in profiles. It happens once per write by default, and under
`--write-back` once per write at the end of the file. Removing it gained about 17 us of a buffered write's 100, and nothing visible of a durable one.

The upload window stays at 8 on a slow link. By calculation, 32 fragments to three replicas take 80 s at 10 Mbit/s, and the SDK's timeout is 30 s.

## One round trip per read is a lower bound

A read must return a write that was acknowledged just before the read began. If the writer does not wait for the reader, nothing that left a
server before that instant can tell the reader about it. So a reply must leave a server during the read, and without a clock the reader knows
that only of a reply to a request of its own. A check that is already in flight, or a stream of notifications, proves nothing. If the writer
does wait, that is a lease, and a partitioned reader must then give it up by its clock, which I5 forbids.

With requests of 1 MiB the bound is 33 MiB/s at 30 ms, and the default reaches 27. So the gain had to be an option. It went into `--cache-timeout`,
whose user has already accepted that a replaced name opens the old file. The check is repeated after any request of the mount that may change
something, which includes locks, after a background commit, at the last block, and for reads into the page cache. That is coarse: a copy within
the mount gains nothing. Comparing with the generation that the client saw last (reasoned) would be finer, but that value can go backwards.

The old scheme bracketed each fetch with two lookups. With a reused check, a chunk fetched after it could have come from a later generation than
its neighbour, so each chunk now records its own.

## W4 by default

A write must be durable when it returns, and a program has one in flight. Each MiB waits for a put, a commit, and the commit of the
kernel's second request: three round trips, or 11 MiB/s at 30 ms. These were only reasoned about:

- **Acknowledge the first request early if the traced call is longer.** The second never comes if its page faults, and the call then returns a
  count of bytes that are not durable.
- **Relay 1 MiB for distant clients.** It saves one round trip of three, and sends bulk data through the metadata servers.
- **Raise `fs.fuse.max_pages_limit`.** It removes the second request, but is a setting of the whole machine, and so the administrator's.

## Parallel writes to one file

They already worked: at 30 ms, 1, 16 and 64 jobs wrote 14, 231 and 938 times per second, and 16 jobs on 64 KiB 147 times. A test now fails without
`FOPEN_PARALLEL_DIRECT_WRITES`. A `libaio` or `io_uring` queue of depth 16 got 16 writes per second. That needs `FUSE_ASYNC_DIO`, which would
send the parts of a large append concurrently.

## Idle memory

A mount that had been idle for 22 s held 152 MiB in one run and 84 MiB in the next. The heap had grown after the forced collection: background
defragmentation starts a minute after a write, and memory was released only once per burst of requests. It is now released whenever a mount without
requests has allocated 4 MiB since the last time. Resident MiB every 10 s after W2, one run each:

| | 10 s | 20-50 s | 60 s | 70 s | 80 s | 90 s | 100-120 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 367 | 66 | 77 | 130 | 134 | 135 | 135 |
| After | 309 | 64 | 74 | 115 | 117 | 81 | 64 |

That was on 6 CPUs, and was not enough. On 32 CPUs, with later commits and a heavier load, the final measurement stayed at 166 and 185 MiB.

## Two artifacts of the final comparison

Copying the large file out took 2.2-3.7 s for CephFS, the CLI and the default mount alike, although W4 read at 920 MiB/s. I suspected the
destination on the servers' disk. To `/dev/null` it took 1.5, 0.28 and 0.63 s, so the manual reports that. The SDK's W4 wrote 245 MiB/s as the last
workload on its cluster, and 508 MiB/s as the first, which is the position it has in the other columns. The cause of that was not found.
