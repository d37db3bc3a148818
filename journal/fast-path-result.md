# The result of the fast path

[Executors](executors.md), [Raft in rounds](metadata-rounds.md), [the storage fast path](storage-fast-path.md) and [a cheaper client](lean-client.md) were to make `mixed` three times
as fast as in the third release. **Every speed target is missed, and `shared-log` and `small-files` are slower.** `mixed` ran at 0.61, 1.18 and 1.32 times the release's rate
in three pairs of runs, and the medians are equal. Only the last pair had a nearly quiet host, so a gain of about 1.3x is plausible but not established.

## Method

The third release (`2009b4a`) and `317e9d00` alternated, the release first, on a VM with 32 AMD EPYC vCPUs that ran nothing else. Each workload had a new cluster with the defaults
of `dev up`, and the parameters in [Performance](../docs/performance.md). CPU time and context switches are differences of `/proc` samples, taken each second within the measurement.
None of the 60 measurements had an error or a wrong answer. Two things weaken the comparison:

- **The host was busy.** The rate of `mixed` follows the time that the vCPUs waited for it, which is known only for each run of all ten workloads.
- **Each commit ran its own `bench`.** The release's bypasses the SDK, and so the namespace request that its SDK makes before each write. The new one calls the SDK.
  The release's figures are therefore better than what its SDK gives, by an amount that I did not measure.

## Every run

| | Third release | `317e9d00` |
| --- | --- | --- |
| Wall time of the run, s | 195 / 176 / 172 | 201 / 184 / 190 |
| Wait for the host, vCPU seconds | 1,222 / 781 / 90 | 1,417 / 430 / 127 |
| `mixed`, mutations/s | 12,801 / 10,931 / 15,369 | 7,774 / 12,861 / 20,232 |
| p50 ms | 31 / 37 / 26 | 51 / 32 / 19 |
| p99 ms | 101 / 115 / 83 | 155 / 84 / 59 |
| CPU µs per mutation: clients | 533 / 600 / 502 | 732 / 557 / 453 |
| Metadata servers | 377 / 366 / 327 | 360 / 283 / 234 |
| Storage servers | 700 / 692 / 623 | 604 / 518 / 344 |
| All | 1,610 / 1,658 / 1,452 | 1,696 / 1,358 / 1,031 |
| Context switches per mutation: clients | 1.25 / 1.45 / 1.29 | 1.86 / 2.06 / 1.94 |
| Metadata servers | 2.50 / 2.42 / 2.46 | 2.60 / 2.20 / 1.91 |
| Storage servers | 4.22 / 4.08 / 3.86 | 3.96 / 3.76 / 2.40 |
| All | 7.97 / 7.95 / 7.61 | 8.42 / 8.02 / 6.25 |
| 8,000/s offered: completed/s | 7,902 / 7,982 / 7,973 | 7,989 / 7,989 / 7,993 |
| p50 ms | 38 / 24 / 7.3 | 29 / 7.5 / 7.9 |
| p99 ms | 296 / 120 / 28 | 392 / 27 / 27 |
| 14,000/s offered: completed/s | 7,206 / 13,689 / 13,928 | 10,385 / 13,966 / 13,867 |
| p50 ms | 3,107 / 51 / 12 | 1,075 / 17 / 15 |
| p99 ms | 5,444 / 269 / 80 | 2,925 / 104 / 76 |
| Backlog | 60,136 / 0 / 0 | 23,559 / 0 / 0 |

| Operations/s | Third release | `317e9d00` | Ratio of medians | Ratio in the third pair |
| --- | --- | --- | --- | --- |
| `shared-log` | 20,010 / 33,903 / 36,817 | 22,529 / 25,853 / 23,903 | **0.71** | **0.65** |
| `small-files` | 2,261 / 2,115 / 2,290 | 1,681 / 1,909 / 1,796 | **0.79** | **0.78** |
| `small-write` | 332 / 351 / 407 | 378 / 348 / 340 | 0.99 | **0.84** |
| `random-read` | 14,031 / 26,713 / 41,411 | 22,614 / 39,937 / 33,121 | 1.24 | **0.80** |
| `truncate` | 4,776 / 7,962 / 10,955 | 7,002 / 10,716 / 9,693 | 1.22 | **0.88** |
| `sequential-read` | 815 / 939 / 992 | 950 / 1,065 / 1,021 | 1.09 | 1.03 |
| `sequential-write` | 243 / 280 / 278 | 261 / 280 / 272 | 0.98 | 0.98 |

The release's latencies in ms; those of `317e9d00` were published with this entry in `docs/performance.md`:

| | p50 | p99 |
| --- | --- | --- |
| `shared-log` | 88 / 56 / 51 | 189 / 95 / 99 |
| `small-files` | 6.9 / 7.4 / 6.9 | 11 / 12 / 10 |
| `small-write` | 2.9 / 2.8 / 2.4 | 5.6 / 4.0 / 3.5 |
| `random-read` | 3.9 / 2.1 / 1.4 | 14 / 7.0 / 4.3 |
| `truncate` | 13 / 7.8 / 5.7 | 23 / 14 / 9.3 |
| `sequential-read` | 4.5 / 3.9 / 3.8 | 9.7 / 7.3 / 6.5 |
| `sequential-write` | 15 / 14 / 14 | 32 / 24 / 23 |

## Targets

| Measure | Target | Result | Verdict |
| --- | --- | --- | --- |
| `mixed`, closed loop | 3x | 1.00x by medians, 1.32x in the third pair | Missed |
| Rate at a p99 of 20 ms | 30,000/s | Below 8,000/s, where the best p99 is 27 ms | Missed |
| CPU per mutation | 400 µs | 1,031 at best | Missed |
| Context switches per mutation | 1.5 | 6.25 at best | Missed |
| A lone small write, p50 | Half | Median 2.83 ms, against 2.82 | Missed |
| Commits on cold maps | 2x | [Unchanged](metadata-rounds.md#cold-maps); not rerun | Missed |
| Device bytes per byte put | 2.5 | [Unchanged](storage-fast-path.md#write-amplification); not rerun | Missed |
| Other workloads | At most 5% slower | See below | Missed |
| An idle server does not spin | | [11 to 12% of a core](storage-fast-path.md#change-feeds) for a metadata server with 40 storage servers, from 14%; not rerun | Met for metadata servers |
| Memory levels off in 20 minutes | Within the limit | [Nearly level from minute 6](executors.md#memory) of a run that ended at 12; not rerun | Not shown |
| `bench` calls the SDK, and reports CPU time by role | | It does | Met |

## Slower workloads

- **`shared-log` lost 29 to 35%.** It stayed below 26,000/s however busy the host was, while the release reached 36,817. That suggests a serial limit. The cause is not isolated:
  the candidates are the queue's requests, which now run on executors, and the SDK in `bench`. The next step is one `bench` against the servers of both commits.
- **`small-files` lost 21%**, and the ranges do not overlap. Its `bench` now resolves each path, where the release's passed the directory's ID. I did not measure how much of the loss that explains.
- **`small-write`, `random-read` and `truncate`** lost 12 to 20% in the third pair, but not by their medians. These runs of 3 s neither show nor exclude a regression.

## The limiting resource

By the other entries' profiles, it is the CPU time of each message. In the third pair about 21 vCPUs were busy, 44% of that in the clients. A mutation with its half of a read makes 4 calls,
and each client has its own connections and one call in flight, so an executor's turn rarely has two frames for one connection.

- [Clients](lean-client.md#result): system time alone is 140 to 165 µs, and no other part has over 10%.
- [Storage servers](storage-fast-path.md#result): sockets, TLS and decoding are 46% of the profile.
- [Metadata servers](metadata-rounds.md#measurements): sockets and waiting are 42%, and applying 23%. Alone they commit 72,000/s, so their capacity is not the limit of `mixed`.

No entry explains why a third of the vCPUs stay idle in a closed loop. Chained commits, which would remove a call, are not built.
