# Shards on subsets of the metadata servers, and moving them

## Problem

Every metadata server stored and applied every shard. At 700 TB that is an estimated 1 to 1.5 TB each, and another server added work
instead of capacity. The voter set was also fixed, and [the rejoin rule](raft-rejoin.md) depended on that: a restarted server asks
"every other server", but a server on an old disk no longer knows who those are.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|-|-|
| Keep five Raft IDs per group, and hand an ID to another server | Nearly the existing model, but the number of replicas could never change. A cluster that starts with 3 servers must reach 5. |
| The cluster group decides the voters, and a restart reads it linearizably | The cluster group could not move itself, so its first servers could never be drained. |
| Survey every server of the cluster | With 40 servers, one that is down would block the restart of unrelated shards. |
| etcd's configuration changes | They take effect when applied, which needs a durable commit index. Here that index restarts at the database's. |
| **A topology in the cluster group, and voters in each group's log** | Chosen. |

## The rule

An *assignment* in the topology lists a group's servers and, during a move, its previous ones. Together they are the *holders*. Every
topology is committed, so a server adopts a newer one from any source.

1. The group's leader commits the topology to the group's own log.
2. It adds and removes one voter at a time. A configuration takes effect when it is appended.
3. The topology drops the previous servers once the last configuration is committed.
4. A server records that topology on disk, and then deletes its replica. It keeps its term and vote.

A survey asks the holders, and starts again if a report reveals a newer assignment. Some server of each former set has not lost its disk,
and it has the next assignment in its log or its membership file. So an old disk is led forward, and finds that it is no holder.

A new replica needs no path of its own: it is a restarted one with an empty log. A group that a server does not hold is an empty learner that
never asks for a barrier.

## Model checking

`model/rejoin.pml` moves a group of three among four servers. Without restrictions, even one term did not finish in 400 s. Two changes made it
tractable: only the restarted server surveys, and only a server that would act on a new assignment learns of it by itself.

| Case | Terms | Entries | States |
|-|-|-|-|
| No restart, every server campaigns | 2 | 3 | 703,354 |
| The leader restarts, two servers campaign | 2 | 2 | 1,548,948 |
| The leader restarts, the new server campaigns | 3 | 3 | 14,445,402 |
| The leaving server restarts, it and the new one campaign | 2 | 3 | 20,968,530 |
| Removal from four voters, a remaining one restarts | 2 | 2 | 5,361,623 |

Three terms and three entries with a campaign by the leaving server did not finish in 20 minutes. Moves of five replicas, and moves that are redirected
before they end, are covered only by the Go tests.

| Safeguard removed | Violation |
|-|-|
| Committing the topology before the first change of voters | Two leaders in a term: the survey misses the new server, which holds a forgotten vote |
| Adopting the assignment from reports | The same |
| Ending the move only after the commit | Two leaders in a term |
| One change at a time | Leader completeness |
| Only voters set the vote floor | No election possible |

## What the tests found

- **A learner with the longest log.** A leader sends entries before it syncs them, so after a power loss only a learner may have the last. It
  set everyone's vote floor and could not campaign, and the group never had a leader again: 3 of 150 seeds of `TestRandomFaultsDuringMoves`. The model
  had missed it, because it checked that the best log can collect votes, and not that its server may campaign. With both corrected, 400 seeds passed.
- **A removed voter held requests.** Writes stalled for 609 ms during some moves, although the election took 2 ms. The first guesses were an aborted
  leadership transfer, which lasts 600 ms, and the new server's access lease. In fact the old leader waited for a read index that it would never
  reach, until its replica was deleted. Previous servers now stay learners until the move ends.
- **Joining by certificate.** At first a server with a metadata certificate added itself, as storage servers do. The fuzz test that sends as a
  non-member thereby became a member, whose Raft messages are trusted. An administrator now adds it.
- **Idle clients.** They refresh the cluster's description only when they need the placement map, so one lost the cluster when all its
  known servers were removed. Every node now refreshes it once a minute.

In simulated time, with 1 ms syncs and nine small shards, three runs:

| Writes while | p99, ms | Longest, ms |
|-|-|-|
| Nothing moves | 5.8 | 6.5-6.7 |
| 5 servers grow to 10 | 6.6-6.8 | 9, 59 and 92 |
| The first 5 are drained | 6.1-6.5 | 7.4-8.8 |

This shows the protocol's pauses only. The load of copying a large shard was not measured, and the copy is not throttled.

## Reading other shards

A shard's leader used to read its server's replicas of all others. It still does where it has one, and otherwise asks.

| Use | Now |
|-|-|
| A file's state in a lookup or listing | One more round trip between servers |
| Tombstones | The directory's shard pushes them. Polling would cost 25,000 requests/s with 79 shards, and 262,000 with 256. |
| Quotas | One poll per shard every 250 ms for all growing volumes, so that no commit but a volume's first waits |

## Five replicas stay the default

With three, a server that restarts while another is down must wait, because the missing one may hold the only copy of a committed entry. Five
carry on. Three therefore do not survive the same restarts, and more servers make such overlaps more frequent. `--replicas 3` is there for those who
prefer two fewer copies of every commit.

## Planning

Servers get equal numbers of groups, because files are spread at random and shards of one age are alike. Leaders follow request rates, since
a leader moves without copying. One moves only if its new server then has at most 80% of the load that the old one had, so that noise moves none.
