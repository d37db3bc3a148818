# The speed of the fourth release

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
