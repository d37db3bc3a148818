# Faults at 70% of the capacity

## Measured

`deploy/benchmark/measure_faults.py` ran on two otherwise idle 32-core VMs, with 512 clients. The capacity is the closed-loop rate from 25 or 30 s on, for 20 s. Figures are the longest call during the
fault's 6 s, in ms. No run had an error or a wrong answer. The second series has the early copies of small puts, described below.

| | Target | 13,374/s of 19,106 | 15,802/s of 22,575, three runs |
| --- | --- | --- | --- |
| No fault | | 89; 44 | 287 / 76 / 611 |
| Storage server hung | 250 | **453** | **406 / 257 / 626** |
| Slow | 250 | **778** | 143 / 129 / **1,799** |
| Killed | 250 | 94 | **549 / 271** / not run |
| Leader killed | 1,500 | 914 | **3,113 / 4,428** / not run |
| Hung | 1,500 | 1,116 | **1,744 / 9,675** / not run |
| Cut off from the clients | 1,500 | **2,130** | **3,949** / not run / **3,813** |
| Starved | 2,000 | 764 | not run / **13,722** / not run |
| All killed, and two of three started | Resumes | 1,614 | not run / not run / 1,541 |

**The second series did not hold its rate, so it misses nearly every target.** Its backlog also grew between the faults, and most of its figures are that backlog: the killed leader began with 2.0 and 1.4 s of it. In the first two runs
the host took 242 and 364 vCPU seconds, but in the third only 11. I suspect that 45 s of a closed loop overstate what the one disk sustains with compaction, which [was about 14,000/s](tail-latency.md). I did not find the limit, or rule out the early copies as a cause.

The first series' 2,130 ms had 85 vCPU seconds of steal time, and its logs were not kept. Three runs on a busy machine, at 300 to 5,500/s, had 611 to 965 ms. The two whose logs I read handed over after 1.2 and 1.5 s.

The rest ran once, on the first VM:

| Scenario | Result |
| --- | --- |
| A drive is frozen for 16 s, at 13,374/s | The server stayed up and failed only that drive. The longest call took 210 ms. |
| Overwrites at 85% full | 2,782/s, with at most 4,400 fragments that lacked a copy |
| 2,000 clients append 2,000 times a second; the leader is killed about every 2 s for 30 s | The longest append took 1,043 ms. |
| The same with 30% packet loss each way | The log fell 28 s behind, and had caught up 2 s after the end. |
| 5,000 clients connect | 4.6 s. The one change of leader was a handover for rank. |
| 5 metadata servers, 4,500 clients, 10,000/s | A killed leader cost 1,108 ms, and a hung one 1,361. |

**The 13 s of a killed leader on 85 servers was not reproduced.** With 9 shards on 5 servers, a failure raises the busiest from 2 to 3. That run had 77% of its best rate, so the survivors probably had too little capacity.

**Recovery from threefold load is not shown.** In both attempts the extra clients created their files so slowly that their load overlapped the time after its planned end, by 11 s in the second. The p99 was still 11 and 7.6 s after 30 s.
The script now reports such a delay, and needs a longer `--warmup`.

## Handovers that concentrate the load

A starved leader's successor only had to have punctual ticks, so [the one quiet machine got five shards](fourth-release-runs.md#faults-on-85-servers).

| Option | Result |
| --- | --- |
| Compare shards per speed, with the speed from the tick delay | Only beyond the limit below. A process that runs 15% of the time can show 17 ms, and one that runs 50% can show 25, so a starved server could keep its last shard. |
| The executors' utilization | Not built. That machine's limit was outside the process. |
| **A successor stays within its share after one server's failure** | One starved server still sheds everything. Each server counts from its own replicas, so no message changed. |

The first version gave a server 4 of 9 shards when two others decided in the same tick. A leader beyond the limit now passes on what it does not prefer. Only the simulation has tested several starved servers.

## A late forwarder

A small put waited 150 to 200 ms for a hung forwarder, and an append can wait for two. On a LAN, a put of up to 8 blocks now sends its copies at the first check, every 50 ms, at which its age is twice the hedge delay of reads.
On 12 CPUs of a busy machine at 8,000/s, a hung and a slow server cost 314 / 439 and 390 / 545 ms before, and 158 / 140 and 234 / 243 ms after.

Its cost in a closed loop is not settled. Alternating runs under a rising foreign load made 9,725 / 6,178 / 4,994 mutations/s before, and 6,787 / 4,661 / 4,809 after. Side by side on one cluster, in one run,
the old clients made 2,535 with 6.7 messages each, and the new ones 2,841 with 6.4.

## The idle metadata server

Three quarters of its context switches were the Go runtime's monitor thread, which polls while a goroutine blocks in `epoll_wait`. An executor with under 1,000 wakeups a second now waits in the runtime's poller.
With ordinary system calls around that wait, a follower still had 1,900 switches a second instead of 2,900; with raw ones it has 630.

| Beside 250 storage processes, % of a core, two runs | Before | After |
| --- | --- | --- |
| The cluster group's leader | 20.5 / 18.2 | **10.9 / 10.2** |
| The others | 9.2 to 10.4 | 4.0 to 4.6 |

**The leader still misses 8%.** It answers 250 heartbeats a second, and a sixth of its profile is the copy and check of the placement map every 250 ms, which I left. A lone writer made 544 / 550 / 574 writes/s against 410 / 528 / 547.

## Tests and promises that had been weakened

- **The log's recovery.** The slow runs after crashes had a handover for rank, which wasted a copy of each append. A shard now stays while an append has at most one copy left: 4.0 to 4.4 s in 10 runs, against up to 8.7 s.
  The case of packet loss again counts from the fault's end, with no change to the system, and took 3.1 to 7.4 s in 50 runs.
- **Two syncs per commit.** With four uncommitted entries, 8,000 commits/s waited up to 2.8 syncs. That limit now applies only above 10,000 commands/s per server, where a third sync remains possible. I did not measure the CPU time that this costs below.
- **Revocations.** An idle client asked only the server that renews its session, which could be the revoked one. It now asks three each minute, and closes the extra connections. For 60,000 devices and 5 servers, that computes to 400 resumed
  handshakes a second on each. The third release asked all, which differs only if three servers are revoked and collude.
