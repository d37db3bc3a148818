# The latency of a lone caller of the mount

## Problem

Lone writes, reads, truncates and `stat` ran at [0.75 to 0.96 times](mount-gaps.md#result) the rate of 2009b4a, and nobody knew why.

## Method

Consecutive runs on the shared machine differed by up to 4 times. So all builds were mounted at once, on volumes of one cluster, and one thread gave them batches of 10 to 50 calls in random order.
Within one such run, a build's ratio repeats to about 5%. Each process's CPU time and context switches are from `/proc/PID/task/*/schedstat`.
Everything ran on 4 of 32 AMD EPYC vCPUs, at a load average of 30 to 50, with the cluster on tmpfs, leases on, and `GOMAXPROCS=16` in the mounts.

## Causes

| Per call | 2009b4a | 2b825fd1 | Cause |
| --- | --- | --- | --- |
| FUSE requests of root's `stat` at depth 5 | 6 | 11 | `default_permissions` is always on, so that [`..` follows a move](mapping-rules.md). With `--allow-other` both send 11, and the newer was 1.1 times as fast. |
| Calls to servers: write, truncate pair, read | 2.4, 4, 2 | The same | |
| Latency of an uncached 4 KiB read, µs | 502 | 582 | Each request that blocked [started another reader](mount-requests.md#one-reader), which woke a thread before the call was sent. |
| Context switches of the mount for two truncates | 21.5 | 27.5 | That, and the check for a stall every 2 ms |
| Files of `/proc` that a write opens | 1 | 2 | `fdinfo` tells a call from the requests of `io_uring`. |
| Context switches of the storage servers for a write | 19 | 21 to 25 | An executor blocks in `epoll_wait`, and Go's monitor thread polls meanwhile: 10.5 sleeps instead of 6.2. The same mount was 3 to 6% slower on the newer servers. Not changed here. |

## Each change by itself

Median rate over that of 2009b4a, on servers of 2009b4a. A cell has one value per run.

| Mount | Write and `fdatasync` | Two truncates | Read | Root's `stat` | Root's open, read, close |
| --- | --- | --- | --- | --- | --- |
| 2b825fd1 | 0.95, 0.99, 0.92 | 0.86, 1.01, 0.95 | 0.86, 0.84, 0.88 | 0.65, 0.73, 0.61 | 0.79, 0.90, 0.77 |
| With the files of `/proc` kept open | 0.95 | 0.86 | 0.86 | | |
| That, and `epoll` reports a waiting request | 1.00 | 0.90 | 0.94, 0.92 | 0.66 | 0.80 |
| The second row, and a poll of 60 µs | 0.93 | 0.88 | 0.89, 0.89 | 0.77 | 1.23 |
| The second row, and a poll of 150 µs | | | 0.91 | 1.46 | 1.24 |
| All, with `epoll` armed in every request and no timer (7c2ca902) | 1.08, 1.00 | 1.08, 1.12 | 0.98, 0.98 | 1.30, 1.19 | 1.44, 1.33 |
| **All, with `epoll` armed once a handler blocks, and a timer that each request postpones** | 0.97 | 1.12 | 0.96 | 1.26 | 1.62 |

The open files of `/proc` cut the trace from 14% of the request loop's CPU time to 6%, but the latency does not show it.

The sixth row has less code, but two `epoll_ctl` calls per request and a wakeup after each `close`. With all processes on one CPU, its `stat` ran at 0.89 times the rate of 2b825fd1 and its open, read and close at 0.74.
The last row had 1.02 and 0.96.

**Polling** [was tried before](mount-requests.md#one-reader), and made `stat` slower. A poll times out whenever the caller waits for the polling CPU, so each opcode now backs off exponentially. With the poll, a `stat` takes
1.7 context switches of the mount instead of 14, and the same CPU time. The first backoff counted a request that was already waiting as a success, which on one CPU is nearly every one.

## Wrong guesses

- With `GOMAXPROCS=4`, 2009b4a had 2.6 context switches per read instead of 6.8. I looked for the four extra ones in the new code. With 16, both have 7, so they are wakeups of idle Go processors, which its blocked readers had probably occupied.
- In consecutive runs `epoll` looked like a loss, because it adds context switches. They are not on the caller's path.

## Result

9961900e over 2009b4a, each on its own servers. The newer build also has other changes of the client and the servers. Other jobs now shared the four CPUs, at a load average of 100 to 170, so polls rarely succeeded.

| Three runs | Interleaved, median rate | Interleaved, with the mount of 2b825fd1 | Alternating, on disk, `GOMAXPROCS=4` |
| --- | --- | --- | --- |
| Write and `fdatasync` | 1.22, 1.08, 1.03 | 0.84, 0.87, 0.84 | 1.15, 0.99, 1.09 |
| Two truncates | 1.04, 1.16, 1.14 | 0.84, 0.84, 0.95 | 0.97, 0.97, 1.41 |
| Uncached read | 1.20, 1.04, 1.07 | 0.96, 0.91, 1.02 | 0.86, 0.89, 1.09 |
| Root's `stat` | 1.87, 0.86, 1.24 | 1.68, 1.17, 1.21 | 1.09, 0.93, 0.82 |
| `stat` with `--allow-other` | 2.61 in one run | | 1.73, 1.38, 1.45 |
| Create, write, close | 0.85, 1.06, 0.91 | 0.98, 0.97, 0.96 | |
| Sequential read | | | 1.50, 1.35, 1.53 |

So writes and truncates reach the old rate, and so does `stat` with `--allow-other`. Root's `stat` does only with an idle CPU, and lone reads not with 4 Go processors. SQLite was not measured.

**Cost.** Against its parent 0154aee5, with two mounts of each at a load average of 170, writes ran at 1.10 times the mean rate and creations at 1.04. But open, read and close from the cache ran at 0.92, and at 0.71 by
the median: without an idle CPU, a wakeup on the same CPU beats a poll, and the backoff sees only timeouts. Parallel writes, reads and creations showed no difference in four alternating runs, which varied by up to 1.7 times.

## What limits the rest

Root's `stat` needs its 11 requests. Where it shares one CPU with the mount, nothing polls, and it runs at 0.80 times the rate of 2009b4a.
A lone read or write is two or three round trips, in which each reply passes from a connection's goroutine to the caller's. A fifth of the mount's CPU time is Go's scheduler, and an eighth its monitor thread.

## On a machine of its own

Three alternating runs on 32 vCPUs that ran nothing else, but waited 5 to 21 s per run for their host. Only the first row's ranges are apart, so **these runs do not confirm the other gains**.

| Per second | 2009b4a | 9c8edfc0 | Ratio of medians |
| --- | --- | --- | --- |
| `stat` with `--allow-other` | 1,201 / 1,005 / 1,427 | 2,501 / 2,948 / 1,655 | 2.08 |
| Root's `stat` | 1,992 / 2,317 / 2,437 | 2,080 / 2,202 / 2,607 | 0.95 |
| Uncached read | 752 / 739 / 864 | 707 / 910 / 706 | 0.94 |
| Write and `fdatasync` | 223 / 209 / 251 | 222 / 239 / 212 | 1.00 |
| Truncates | 109 / 135 / 130 | 89 / 123 / 108 | 0.83 |
