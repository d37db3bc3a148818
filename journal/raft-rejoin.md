# Rejoining a Raft group after a restart

## Problem

Raft assumes that a synced write is never forgotten. A metadata server can come back from a VM image, a backup or a blank disk, and
an old disk looks exactly like a current one. So every restart is suspect, and all servers may restart together. Three failures of
simpler rules were known at the outset:

1. n2 acknowledges X to leader n1, restarts on an old disk, and asks n3-n5, which lack X. n5 then receives X, n1 commits it with n2's
   old acknowledgement, and n2 and n4 elect n3.
2. The leader's `Progress.Match` never decreases. It never backfills a rolled-back follower, and its heartbeat makes the follower panic.
3. With logs of 10, 9 and 9 entries, servers that wait for entry 10 before voting wait forever.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|-|-|
| Always ask every other server | Safe, but one restart while another of five servers is down blocks until that server returns. |
| Ask a majority, with incarnation vectors | Every message carries a vector, and the leader must retract acknowledgements that etcd raft has already counted. The library has no call for that. It also does not cover a full restart. |
| Ask a majority, then force a new term | It fixes `Match`, but each restart causes an election in every group. It also does not void a forgotten vote: with pre-vote, a candidate's term can be arbitrarily far above a majority's. Making pre-vote bound that gap failed too, because pre-votes from an earlier incarnation break the bound. |
| Give each server its own terms, like Paxos ballots | A double vote becomes harmless, but a forgotten promise does not. |
| A new Raft ID per restart, through configuration changes | Two or three replicated changes per group and restart, and the quorum size moves meanwhile. |
| **Barrier with a leader, survey without one** | Chosen. |

## The rule

A started replica is a learner whose Raft ID is a random incarnation number. A restart never changes the voter set; [moves](shard-moves.md) do.

**Barrier.** The leader adds the learner to its own configuration only: a learner is in no quorum, so this needs no consensus. It
commits an empty entry E without the learner. When the learner has E, it takes its voter ID back. The log does the job of an
incarnation vector:

- Everything that the earlier incarnation acknowledged and that can still commit precedes E. So the leader's old `Match` is true again,
  and nothing in the library needs resetting (traps 1 and 2).
- A candidate that holds a forgotten vote fixed its log before E existed. It needs a vote from a server of E's quorum. If that server
  voted first it refused E; if it took E first it refuses the vote.

**Survey.** Without a leader, the replica asks every other server for its term and last log position. It moves to the highest term plus
one, and votes only for candidates whose log reaches the highest position. Its own log need not reach that floor (trap 3). Learners
answer surveys too.

Four details came from looking for counterexamples while writing the model:

- *Plus one*, rather than "count as having voted in the highest term": a delayed heartbeat of that term still carries the old `Match`.
- *Two rounds with the same incarnations.* One round is not a consistent cut. n2 asks n5, X reaches n5 and commits, n1 rolls back, and n2
  asks n1: no report has X, although only two of five servers lost data.
- *Votes name the candidate's incarnation.* A rolled-back candidate can campaign in the same term twice, and count an old vote of a server
  that has itself rolled back and voted again.
- *A floor can be lowered.* If the only holder of an uncommitted entry loses it, nobody can reach the floor. A voter below its floor keeps
  surveying.

A disk without the membership file reports itself as empty until it has caught up. If a majority is empty, the survey does not finish.
Otherwise three blank disks would silently form a new, empty cluster.

## What is tolerated

**Safety.** No acknowledged command is lost while fewer than half of the servers are stale at once. A server is stale from losing synced
data until it has caught up. Restarts on current disks are unlimited. A majority of *old* disks cannot be detected.

**Liveness.** A restarted server rejoins if a majority of the *other* servers are voters, or if all servers are reachable.

| Situation | Result |
|-|-|
| 5 servers, one down, another restarts on any disk | Rejoins; no election unless it led |
| 5 servers, one down, two more restart together | Waits for the one that is down |
| 3 servers, one down, another restarts | Waits: the server that is down may hold the only copy of a committed entry |
| All restart | Waits until all are up |
| A majority starts on empty disks | Waits for the operator |

`ForceRejoin` names servers that are lost for good and ends the wait. It can lose commands that only they had synced.

A replacement keeps the member's name and Raft ID, so it is just a restart on an empty disk with a new address. The model has one process
per ID, so the old server must never run again. `ReplaceMember` refuses while it answers, and peers that know the new address ignore the old
one. A partitioned old server together with peers that have not yet heard of the replacement is not covered.

## Model checking

`model/rejoin.pml`, Spin, exhaustive search with hash compaction; `model/check.sh full` repeats it.

The first model kept every vote request deliverable forever and chose each step's parameters with `select`. None of five configurations
finished in 8 minutes, so the code was written before the model gave an answer. Dropping requests of ended candidacies, unrolling the
parameters into guards and checking invariants once per state made it tractable. It found no fault in the rule.

| Servers | Terms | Entries | Restarts | Restriction | States |
|-|-|-|-|-|-|
| 3 | 3 | 2 | 2 | none | 86,927,377 |
| 3 | 1 | 2 | 3 | none | 4,711,699 |
| 5 | 2 | 1 | 2 | two may restart, one campaigns | 26,219,535 |
| 5 | 3 | 1 | 2 | two may restart, one surveys, one campaigns | 10,040,500 |
| 5 | 2 | 1 | 2 | two may restart, two campaign, barrier only | 89,015 |

Five servers without restrictions are out of reach. Liveness is checked only as an invariant: once all are voters, the best log can win.

| Safeguard removed | Violation in the model | Go test that fails |
|-|-|-|
| Survey of all, not of a majority (trap 1) | leader completeness | `TestTrapAcknowledgementFromEarlierIncarnation` |
| Rejoin altogether (trap 2) | `Match` is false | the suite does not finish |
| Voting below the floor (trap 3) | no election possible | `TestTrapWaitingForLongestLogDeadlocks` |
| Floor | leader completeness | `TestVoteFloorProtectsEntryOfOneServer` |
| Waiting for a new barrier | `Match` is false | the suite does not finish |
| Term plus one | `Match` is false | the suite does not finish |
| Second round | leader completeness | `TestSurveyNeedsTwoRoundsWithSameIncarnations` |
| Incarnation in votes | two leaders in a term | not tried |
| Minority of stale servers | two leaders in a term | not applicable |

## What the Go tests found

- Three of 13 planted bugs passed the first test suite, random faults included: the majority survey, the single round and the missing term
  increment. The trap 1 test was too weak, because its partition made each survey round wait for a timeout. Each now has a directed test.
- A learner that became a voter right after a snapshot got a second snapshot: rebuilding the `RawNode` forgot the leader, so the
  acknowledgement under the voter ID went nowhere. It now goes to the last known leader, ahead of any heartbeat response.
- `TestRandomFaults` lost an acknowledged command in about 1 of 100 seeds. Logging showed that the acknowledgement came from a server
  whose disk the test had already copied for the crash. With servers stopped before the copy, runs of 400 and 600 seeds passed.

## Independent check of the changed `crash`

Stopping a node before its disk is copied could hide an acknowledgement that precedes its sync, if the sync finished meanwhile. It
cannot: `stopGroups` takes only mutexes, so the bubble's clock stands still until the copy, and every sync sleeps on that clock.

To confirm, a planted bug acknowledged each write as soon as it was queued. Three runs:

| Test | Failed with the planted bug |
|-|-|
| `TestCommitReadAndPowerLoss`, 1 server | 3 of 3 |
| `TestCommitReadAndPowerLoss`, 3 and 5 servers | **0 of 6** |
| `TestRandomFaults`, 6 seeds | 3 of 18 |
| `TestFailedSyncIsNotAcknowledged` | 3 of 3 |

So `crash` is as strict as before, but its main caller was weak: a sync of 200 us ends within a round trip, so an early acknowledgement
was durable when it arrived. `TestPowerLossWithSlowSyncs` cuts the power after each of ten commits, with syncs of 20 ms. With the planted
bug it failed in 6 of 6 runs on 3 and 5 servers.
