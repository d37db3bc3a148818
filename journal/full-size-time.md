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
