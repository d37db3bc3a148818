# One decision for handovers

## Problem

Six rules in five files moved leaders, each with its own choice of a successor: for a stalled disk, for a stale replica of group 0, for a move, for rank, and two for links.
None noticed a leader that answers late but within the election timeout. One that ran for 15 ms of each 100 kept its shards, and the backlog of calls grew without bound.

## Options

| Option | Result |
|-|-|
| Compare the latency of requests | Not built. A leader of a busy shard is slower than its followers when nothing is wrong. |
| Compare round trips | Not built. The estimate keeps the fastest samples, and a process that runs at times has fast ones. |
| **The lateness of the server's own ticks, against the successor's** | Chosen. It needs no traffic, covers a saturated executor too, and an overload of all servers changes nothing. |

`selectSuccessor` is a table of reasons over values that heartbeat responses carry. Takeovers for rank are now the leader's decision too, so `MsgTransferLeader` is ignored. During a rolling
upgrade, leadership therefore returns only between servers of the same release. The two rules for links went with the [tunnels](tunnels.md).

A CPU quota and a partition from the clients show only on a leader, so the server would take its groups back after 3 s. It declines them for 30 s instead, doubling up to 16 minutes.

## What failed

- Spacing all attempts by 1 s broke the handover from a hung disk to one with syncs of 1.1 s: new entries came between the attempts, and the successor never had the last one.
- The leader at first judged a long outage by its own time without a leader. An isolated server that returned then got the cluster group 5 s late, so each replica reports its own.
- With a threshold of 15 ms the handover took 1.4 s. The likely cause is that every second tick fell into the time in which the process ran, which halves the mean. It is 12 ms.

## Measured

Three metadata servers as processes, `mixed` with 128 clients at 4,000 mutations/s, on a machine with a load of 40 to 145. The figures are the longest call of single runs.

| Fault of the leader of two shards | Third release | After |
|-|-|-|
| Runs for 15 ms of each 100, for 15 s | 10.7 s | 0.51 and 0.95 s |
| Killed | 0.74 s | 1.05 s; the election timeout is random, from 0.6 to 1.15 s |
| Paused for 10 s | 1.05 s | 1.02 s |
| Cut off from 8 clients, in the simulation | Not run | 0.62 s, and it hands over within 4 s |
| Cut off from all clients for 10 s, at 2,000 mutations/s | Not run | 0.79 s, and it hands over after 1.6 s |

## Many clients at once

One process opened 5,000 connections to each of three metadata servers at once, beside `mixed` at 1,000 mutations/s. No run had an election, with the third release either: the
clients' own handshakes were about as slow as the servers'. The clients opened no sessions. With two threads per server, the longest call of the benchmark was:

| Server | Longest call |
|-|-|
| Third release | 2.8 s |
| On executors | 0.56 and 0.53 s |
| The same, with only a quarter of the threads computing each half of the handshakes | 0.34 and 0.20 s |

That limit was not kept. It prevented no election, and in one run 2 of 15,000 connections failed for a reason that I did not find.

## The shared log through failovers

2,000 clients appended 1,000 times a second on loopback, while the metadata servers were paused in turn, nine times for 2 s. The longest append took 1.3 s, in one run. Packet loss,
which [collapsed the log before](scale.md#the-logs-collapse), was not tried, and the combiners are unchanged. From reading, a combiner that only keeps its ID would not suffice: its replay
filter refuses the copies of the lost batch, which under load are most of those waiting.
