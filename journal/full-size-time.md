# Where the main job's time goes at full size

## Question

A mutation took 33 ms on 85 servers, against a nominal limit of 13. Which phase has the rest, how long is a round trip under that load, and what makes up the slowest 1%?
One machine cannot answer that, because its round trips are free and each of its few storage servers batches its syncs.

## Method

5 metadata servers with 8 cores, 80 storage servers with 3, and 25 client machines with 8, all virtual, with the commands of [Scale](../docs/scale.md#hardware-and-method).
7,056 clients in 72 processes run `mixed` with 288 devices in 72 volumes, and 2,000 more append 2,000 times a second to one log. Each run has a new cluster, about 30 s of warm-up and 15 to 20 s of measurement.
`bench` times the phases, and `deploy/benchmark/sample_machine.py` the round trips (ICMP), the syncs and the CPUs. No run had a failed call or a wrong answer.

## Before

The code of 2b825fd1 with the timers, one run. **The hosts were far busier than in the run of 1509c7b3**: the median machine lost 4 to 18% of its CPU time to its host, against 1 to 2%, and a fifth of the machines about half.
At 40,000/s two metadata servers gave up their groups for slowness, the other three led 3, 3 and 4, and the cluster fell 10 s behind. So this table is at **20,000/s**.

**The limit** is 4 round trips and 2 syncs: get the block, put it on three servers at once, send the commit, and replicate it. The median round trip under this load was 4.0 ms from a client and 3.0 between servers, and a sync 0.75. That makes **16.5 ms**.

| ms | Share that has it | p50: median process / 90% / last | p99 | Mean | Mean in the slowest 1% | Limit |
| --- | --- | --- | --- | --- | --- | --- |
| **A mutation** | | **30.5** / 73 / 166 | **106** / 223 / 571 | 50.4 | 180 | 16.5 |
| Wait for the load generator | 100% | 0.4 / 0.9 / 3.2 | 3 / 17 / 285 | 1.7 | 11 | 0 |
| Handshake | 7% | 10.3 / 38 / 99 | 45 / 124 / 322 | 1.5 | 11 | 0 |
| Lookup of a base | 11% | 4.3 / 16 / 49 | 18 / 61 / 166 | 1.1 | 3 | 0 |
| Get | 88% | 4.3 / 17 / 44 | 36 / 80 / 174 | 9.3 | 28 | 4.0 |
| Put | 97% | 8.4 / 20 / 48 | 60 / 99 / 157 | 14.7 | 65 | 4.8 |
| Commit | 98% | 13.9 / 25 / 57 | 34 / 66 / 174 | 18.6 | 23 | 7.7 |
| A file's queue | 15% | 4.8 / 20 / 60 | 104 / 221 / 565 | 3.2 | 35 | 0 |
| Lost attempts | 0.3% | 27 / 51 / 124 | 64 / 138 / 379 | 0.2 | 4 | 0 |

The means are over all processes, so the slow machines weigh on them. Inside the leader, a commit took 10.8 ms and a lookup 7.4.

| Median machine | User | Kernel | Disk wait | Taken by the host | Idle | Packets per mutation |
| --- | --- | --- | --- | --- | --- | --- |
| Metadata | 19% | 28% | 3% | 4% | 43% | 8.2 |
| Storage | 8% | 23% | 6% | 13% | 48% | 18.8 |
| Client | 9% | 16% | 0% | 18% | 54% | 14.8 |

**The last ones were last because their machines were slower.** Four client machines lost 53 to 66% of their CPU time; their ICMP round trips took 12 to 36 ms, and their typical mutation 62 to 166. Seven
storage machines lost 47 to 65%, and took 13 to 97 ms per put against 2.7.

**A round trip grows with a metadata machine's load**, although a quarter or more of its CPUs is idle: between those machines 3.0 ms at 20,000/s, 5.5 at 28,000/s, and 10 at the peak of 56,000/s.

## The choice

The machines mostly wait, so the changes are to how they coordinate:

- The put has twice its limit, and the largest part of the tail, because one server forwards it and may be slow. So send three copies, and wait for any two.
- A get has no such choice, so it should avoid slow servers and new connections.
- A commit and a lookup wait for the round before theirs. So overlap the rounds.
- The queue's tail is a chain of puts and commits, so it shrinks with them.

## Question for a smaller cluster

Do the new elections, the batches of digests and the cheaper creations hold with thousands of clients on separate machines? 5 metadata, 24 storage and 13 client machines suffice for that.

They hold at 16,000/s, in one run each: the longest call after a leader's kill took 1.2 s, and the offered rate was back 4 s after a restart of all servers. Creations reached 6,500/s. The peak was 53,200/s, against 53,800 for 1509c7b3.

## After

**The main job is no faster than 1509c7b3, and its slowest 1% is worse.** These runs are at **40,000/s**, on new machines with calmer hosts. The metadata servers had the five 8-core machines that had lost the least CPU time in a first run.
Each process has one device, as 1509c7b3 has no other option. The new build is 265deff4, with the freeze of names that f69bc0c4 reverted. No run had a failed call or a wrong answer. The first two rows alternated.

| Median process, each run | p50, ms | p99, ms | CPU µs per mutation: client | Metadata | Storage |
| --- | --- | --- | --- | --- | --- |
| 1509c7b3 | 39.1 / 35.5 / 56.0 | 95 / 103 / 190 | 1,005 / 983 / 1,034 | 274 / 275 / 310 | 946 / 959 / 984 |
| **New** | 41.0 / 35.3 / 36.4 | 196 / 173 / 250 | 1,158 / 1,156 / 1,150 | 331 / 302 / 331 | 845 / 866 / 869 |
| New, with [the advice for huge pages](bugs/heap2-huge-page-advice.md) restored; later, on 78 storage servers | 39.7 / 34.8 | 96 / 74 | 1,036 / 1,005 | 283 / 261 | 835 / 813 |
| 2b825fd1, before the speed work; earlier | 49.8 | 576 | 1,150 | 338 | 1,063 |
| New, with [the first rule for direct puts](direct-puts.md#when-to-send-three-copies); earlier | 62.8 / 56.1 | 232 / 164 | 1,268 / 1,302 | 353 / 339 | 899 / 1,019 |
| 1509c7b3, beside those | 50.2 / 48.6 / 41.3 | 146 / 178 / 127 | 1,012 / 997 / 1,003 | 298 / 285 / 288 | 950 / 989 / 969 |

So the removal of huge pages explains the clients' and metadata servers' CPU time, and probably the tail: without them, single seconds have a p99 of 200 to 400 ms. The third row did not alternate with the others.
Every process was about a minute old, with a growing heap, so an old server may lose less. That was not measured. Later runs [restored the advice](bugs/heap2-huge-page-advice.md#result) for metadata servers and `bench`, and [the last check](last-check.md#at-full-size) repeats this comparison.

The second new run follows. Its median round trips were 3.3 ms from a client to a storage server, 5.5 to a metadata server and 7.6 between those, and a sync took 0.7. So **the loaded limit is 21 ms**, and the nominal one 13.

| ms | Share that has it | p50: median process / 90% / last | p99 | Mean | Mean in the slowest 1% | Loaded limit |
| --- | --- | --- | --- | --- | --- | --- |
| **A mutation** | | **35.3** / 42 / 46 | **173** / 214 / 262 | 42.7 | 217 | 21.1 |
| Wait for the load generator | 100% | 0.3 / 0.3 / 0.4 | 40 / 73 / 126 | 1.6 | 25 | 0 |
| Handshake | 1% | 4.9 / 6.0 / 7.7 | 13 / 29 / 42 | 0.1 | 0 | 0 |
| Lookup of a base | 13% | 7.1 / 8.4 / 11 | 81 / 113 / 139 | 1.2 | 16 | 0 |
| Get | 87% | 3.6 / 4.7 / 6.2 | 12 / 78 / 102 | 4.1 | 10 | 3.3 |
| Put | 96% | 7.0 / 8.5 / 10 | 21 / 50 / 67 | 7.7 | 12 | 4.0 |
| Commit | 96% | 22.0 / 24 / 25 | 118 / 129 / 135 | 24.3 | 117 | 13.8 |
| A file's queue | 15% | 8.6 / 11 / 13 | 143 / 214 / 247 | 3.5 | 36 | 0 |
| Lost attempts | Under 1% | 31 / 37 / 45 | 90 / 184 / 234 | 0.1 | 2 | 0 |

| Median machine | User | Kernel | Disk wait | Taken by the host | Idle | Packets per mutation |
| --- | --- | --- | --- | --- | --- | --- |
| Metadata | 23% | 31% | 3% | 1% | 40% | 6.6 |
| Storage | 11% | 37% | 8% | 2% | 40% | 16.0 |
| Client | 16% | 25% | 0% | 2% | 55% | 14.3 |

The last processes by p50 were on the machines that lost 12 to 21% to their hosts. The slowest 1% waited for metadata machines, whose ICMP round trips had a p99 of 89 ms.

## At the limits

One run each of the new build, on 78 storage servers except for the first row. Times are those of the median process, and include the wait behind earlier calls.

| Case | Result | 1509c7b3, in its earlier run |
| --- | --- | --- |
| A leader is killed at 40,000/s, and starts 10 s later | Elections take 0.7 and 0.8 s. Both shards then move at once to the leader of group 0, which has three and cannot keep up. **The backlog reaches 7.5 s.** | 3.7 s |
| The same at 28,000/s | 1.0 s; 1.2 s in the last process | |
| Closed loop | 68,800/s, against 66,000 for 1509c7b3 just before | 68,000/s |
| 6,000 clients connect beside 20,000/s | The p99 goes from 40 ms to 195, for 3 s. Later seconds, as those clients end, have up to 350. | 8 s |
| 192 streams write 1.8 GB/s beside 28,000/s | The p99 is 198 ms; other runs at that rate begin with 55 to 100. One process falls 7.7 s behind. | 2 to 6 s |
| 2,400 clients create files in one volume beside 28,000/s | **4,650 creations/s.** The others' p99 is 135 ms. | 5,600/s; 24 s behind |
| All servers lose power at 28,000/s, for about 10 s | The offered rate returns 10 s after their start. | 15 to 20 s |
| `chaos load --extended` with 256 clients, in that run | No call fails, and `chaos check --max-delay 60s` passes with `fsck`. The longest call takes 46 s. | 137 calls fail |

A hung leader and the recovery from an offered 120,000/s were not repeated.

## What stands in the way

| Target | Result | Obstacle |
| --- | --- | --- |
| A typical mutation under twice the limit, and a third less | 1.7 times the loaded limit, 2.7 times the nominal one, and no less | A commit is 22 of 35 ms. Its two round trips pass metadata machines, and take 13 ms by ICMP alone, against 7 at 20,000/s. |
| Half the p99 | Worse | Small pages, and the same queue |
| A commit and a lookup in 1.2 round trips | 15.0 and 9.2 ms, at a median round trip of 7.6 and a mean of 9.8 | [The quorum's syncs, and an unexplained wait for the applier](round-pacing.md) |
| 2.3 steps | 3.06 | [Chaining](chained-commits.md) lowers the count, but not the time. The rest needs [a format with patches](operation-paths.md). |
| 100,000/s | 68,800/s | At the peak the round trip between metadata machines is 15 ms, with a third of their CPUs idle. Over nine tenths of their packets are not Raft's. No change lowered those, and more metadata servers were not tried. |
| 15,000 creations/s | 4,650/s | A creation waits 470 ms for its name. [The applier is cheaper](creation-cost.md), and the admission's bound is the suspect. This run had a target of 15 ms, and the smaller cluster 5. |
| 1.5 s after a leader's kill | Met at 28,000/s | Four such machines do not carry 40,000/s, and [two shards could choose the same successor](bugs/elect2-two-shards-choose-one-successor.md). |
| 16,000/s at a p99 of 20 ms on one machine | No rate above 8,000/s is shown | [The collector of `bench`, and the shared disk](monitor-thread.md#the-slowest-1-at-16000s) |
| The mount's lone calls | Shown only for `stat` with `--allow-other` | [The gains elsewhere are within the noise](mount-latency.md#on-a-machine-of-its-own). |

**My wrong guess** was to accept direct puts from a comparison within one run. Each client machine ran both kinds, so both shared the cost of the additional packets, and only one had the gain.
