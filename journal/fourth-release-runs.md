# The speed of the fourth release

## The final comparison

**The targets of three times the rate, and of 30,000/s at a p99 of 20 ms, are missed.** `mixed` is 1.23 times as fast as in `2009b4a` by the medians, and the ranges do not overlap. [The method](../docs/performance.md#method)
and the settings of `bench` are those of the next section, and the builds alternated. No run had an error or a wrong answer.

| | `2009b4a` | `a58bb59f` |
| --- | --- | --- |
| Wait for the host, vCPU seconds | 54 / 12 / 6.5 | 15 / 12 / 4.0 |
| `mixed`, mutations/s | 15,028 / 15,112 / 16,260 | 17,724 / 19,455 / 18,520 |
| p99 ms | 88 / 106 / 96 | 74 / 75 / 80 |
| CPU µs per mutation | Not taken | 857 / 859 / 862 |
| 8,000/s offered, for 6 s: p50 ms | 8.1 / 5.4 / 5.6 | 4.8 / 4.9 / 4.7 |
| p99 ms | 25 / 19.7 / 12 | 16 / 16 / 14 |
| 12,000/s offered: p50 ms | 181 / 7.4 / 7.0 | 8.4 / 8.1 / 8.4 |
| p99 ms | 824 / 39 / 39 | 22 / 21 / 25 |
| `shared-log`, appends/s | 29,458 / 30,782 / 32,461 | 47,942 / 50,412 / 52,223 |
| `small-files`, files/s | 2,510 / 2,673 / 2,773 | 2,631 / 2,767 / 2,853 |
| `small-write`, one client: p50 ms | 2.2 / 2.0 / 2.0 | 2.3 / 2.0 / 1.9 |

[Other runs](storage-feedback.md), of 12 s after 27 s and on another VM, made 24,200 and 26,100/s. I do not know how much of the difference is the host, and how much the shorter run.
The limit is the total CPU time of 860 µs, over [clients](client-cache-misses.md), [metadata servers](turn-pacing.md) and storage servers. [Chained commits](chained-commits.md) did not lower it.

### The first release, and two options

**This series is inconclusive.** Its vCPUs waited for the host for 24 to 34% of the time, except in the last run of `c18a4537`, with 8%. The closed loop ran for 15 s after 25 s, and the fixed rate for 10 s after 22 s.

| | Runs |
| --- | --- |
| `7213ce6`, mutations/s | 10,763 / 7,361 / 9,465 |
| `c18a4537` | 7,551 / 7,304 / 20,362 |
| 14,000/s offered, completed/s (p99 ms) | 8,232 (4,600) / 13,080 (528) / 13,972 (26) |
| Without [paced turns](turn-pacing.md) | 6,691 (5,784) / 8,866 (4,114) / 13,986 (25) |
| Without [the early copies of small puts](faults-at-capacity.md#a-late-forwarder) | 9,957 (3,338) / 10,030 (3,330) / 13,982 (27) |

The last run shows no harm from either option, so both stay. The first two do not exclude that a starved host slows the new build more than the first release.

### Memory

Resident MiB of `b561d7c8` at 4,000 offered mutations/s from 512 clients, on a busy machine. The 4.8 million mutations had no error or wrong answer.

| Minute | 1 | 5 | 9 | 13 | 17 | 21, while verifying | Soft limit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The largest metadata server | 684 | 2,331 | 2,448 | 2,574 | 2,576 | 2,498 | 6,144 |
| The largest storage server | 347 | 394 | 407 | 415 | 413 | 454 | 1,536 |

## One machine

**The targets of three times the rate, and of 30,000/s at a p99 of 20 ms, are missed.** By the medians, `mixed` is 1.11 times as fast as in the third release, and the ranges overlap.
Its CPU time per mutation is 0.74 times the release's, and `shared-log` is 1.59 times as fast. `small-files` (0.96) and a lone write are within the noise.

The third release (`2009b4a`) and `e5df884c` alternated, the release first, with [this method](../docs/performance.md#method). Each ran its own `bench` with `GOGC=1600 GOMAXPROCS=12`, which today's sets
for itself and the release's does not. The release's `bench` bypasses the SDK and its namespace request, which favours it. No measurement had an error or a wrong answer.

| | Third release | `e5df884c` |
| --- | --- | --- |
| Wall time of the run, s | 114 / 107 / 111 | 142 / 112 / 128 |
| Wait for the host, vCPU seconds | 21 / 4.8 / 1.6 | 31 / 4.4 / 18 |
| `mixed`, mutations/s | 13,835 / 15,890 / 17,208 | 17,575 / 16,890 / 18,414 |
| p50 ms | 28 / 24 / 22 | 21 / 23 / 19 |
| p99 ms | 123 / 102 / 96 | 91 / 95 / 94 |
| CPU µs per mutation: clients | 490 / 435 / 410 | 360 / 358 / 360 |
| Metadata servers | 357 / 304 / 284 | 234 / 220 / 232 |
| Storage servers | 608 / 510 / 474 | 345 / 344 / 327 |
| All | 1,455 / 1,249 / 1,168 | 939 / 922 / 919 |
| 4,000/s offered: p50 ms | 4.3 / 4.2 / 5.4 | 4.2 / 4.7 / 4.7 |
| p99 ms | 11 / 8.8 / 23 | 11 / 19 / 53 |
| 8,000/s offered: p50 ms | 5.3 / 5.4 / 6.5 | 5.5 / 11 / 5.3 |
| p99 ms | 23 / 22 / 36 | 16 / 437 / 15 |
| 12,000/s offered: p99 ms | Not run | 19 / not run / 21 |
| 16,000/s offered: p99 ms | Not run | 28 / not run / not run |
| Highest rate with a p99 under 20 ms | 4,000 / 4,000 / none | 12,000 / 4,000 / 8,000 |
| `shared-log`, appends/s | 32,788 / 31,342 / 34,397 | 52,021 / 50,308 / 52,458 |
| `small-files`, files/s | 2,569 / 2,346 / 2,654 | 2,467 / 2,672 / 2,444 |
| `small-write`, one client: p50 ms | 2.5 / 2.0 / 1.9 | 2.2 / 2.0 / 2.2 |

A series ended at the first rate from 8,000/s on whose p99 exceeded 20 ms. Its steps took 6 s on 512 MiB, so they are no steady state. The step with 437 ms completed only 7,583/s, in a run
whose host was quiet. I did not look for the cause. The closed loop kept 16 to 17 of the 32 CPUs busy; [the tail latency](tail-latency.md) suspects the disk's sustained rate.
The other workloads of `bench` were not run, and their last figures are in [the result of the fast path](fast-path-result.md#every-run).

## The question for many machines

Do 80 storage and 5 metadata servers hold 40,000 mutations/s from 9,000 clients, 2,000 of which append to one log, through failed servers and a power loss?
The target is no error or wrong answer, the log under 2 s behind while a quorum exists, and a clean `fsck`.

One 32-core machine cannot answer it: it completes about half that rate, its loopback loses no packet, and killing a process keeps the page cache.
[The last run at this size](scale.md#the-third-30-minute-run) had a log that was 222 s behind, and [the remedy](log-recovery.md) has run only in the simulation and on one machine.
That run's five metadata machines had no reserve, and 24 client machines were needed for their packet rate. So the cluster is the same, with one small machine for `status` and `fsck`.

A second question, for the same machines: does the gain over the third release hold where each connection carries too few calls to batch them? The target is 1.6 times its closed-loop rate.
On one machine, six storage servers get all calls.

## Faults on 85 servers

[Scale](../docs/scale.md#10-minutes-with-faults) has the table. **The target for correctness is met, and that for the log is missed.** Of 23,974,682 mutations of `mixed` and 1,200,000 appends to the log, none failed, and
4.7 GB read back without a wrong answer. 44,560 had not started 1 s after the end. The cluster was healthy 30 s after the load, and `fsck` found every copy of 1,082,232 blocks in 56 s.

`mixed` ran in 72 processes of `--clients 98 --rate 556 --data-size 32M`, after 70 s for connecting and warming up. The faults began at 40, 60, 85, 115, 165, 215, 270, 325, 370, 450 and 525 s. A row lasts until the next fault.
**The run took 10 minutes instead of 15**, for lack of time. It had no hung drive, nearly full disk or threefold load, and no `chaos` histories.

- **The machines were not chosen for low steal time**, as the last run's were. The metadata machines averaged 1, 6, 13, 16 and 15%, and reached 60% over 10 s. The storage machines' median was 5 to 24%. The three client machines
  that fell furthest behind averaged 18 to 28%.
- **Handovers for steal time concentrate the load.** Before any fault, two servers gave up their shards as starved, and a third led five. Its tunnel took 95% of a core with over a quarter of the machine idle. The rate fell to 30,000/s
  for 20 s. Whether keeping the shards would have been better is unknown.
- **The log did not collapse**, but it was over 2 s behind for 17 s after the first kill, and for 14 s during the five kills. After the packet loss, appends still took over 10 s more than 20 s later, so the target of 10 s is missed too.
  The servers that hung, were cut off or were starved probably did not lead its shard. So the faults that cost it 222 s in the last run were not repeated exactly.
- **The restart with a majority worked.** With two servers down, the one whose log I read resumed 1.9 s after its start.
- **After the partition, that server refused 5,190 connections.** It had 13,464 with the clients' one certificate, which is that certificate's share under a limit of 20,000 descriptors. It presumably still held those from before
  the partition. No call failed.
- No server was profiled, so only the tunnel is known as a limit. Before the first fault, the busiest server process used 3 of its 8 cores.

## The rate on 85 servers

**The target of 1.6 times is missed, and no gain is established.** The medians differ by 1.11 times, and the ranges overlap. The p99 was lower in every pair.

Both builds had a cluster on the same machines, and the load alternated, the release first: 72 processes of `--clients 63 --data-size 32M` with `GOGC=1600`, for 15 s after 27 s of setup and warm-up.
No result had an error or a wrong answer.

| | Third release | `2c21500b` |
| --- | --- | --- |
| Mutations/s | 42,973 / 38,794 / 28,509 | 43,039 / 49,882 / 41,609 |
| p50 ms | 54 / 61 / 45 | 55 / 56 / 57 |
| p99 ms | 463 / 442 / 681 | 259 / 231 / 354 |
| CPU µs per mutation: clients | 1,086 / 1,184 / 1,436 | 980 / 928 / 1,045 |
| 79 of the storage servers | 1,234 / 1,325 / 1,698 | 1,106 / 1,010 / 1,270 |
| Packets per mutation: clients | 12.8 / 13.1 / 16.6 | 14.2 / 14.6 / 15.1 |
| Highest steal time of four metadata machines, % | 29 / 42 / 41 | 11 / 17 / 39 |
| Spread of the processes' start times, s | 0.6 / 1.8 / 0.5 | 4.6 / 3.6 / 4.6 |

- The new build's start times spread by more than the 2 s that `summarize.py` accepts, so its sums may overstate the rate. Its last run lacks 3 of the 72 processes, which had not finished when I fetched the results.
- The release had more steal time on its metadata machines. One metadata and one storage machine have no samples.
- No sampled tunnel used over 86% of a core, and some machines of each run lost over 60% of their time to the host. So those slow machines are the likely limit, which I did not test.

Growth toward 200,000/s was not run.
