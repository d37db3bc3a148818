# survey3: the cluster group moved to a slow disk and back

**Found by** a model testing the fix of [term5](term5-restart-behind-broken-link.md).

**Symptom.** Of three metadata servers, the second restarted behind a cut link to the first, and the third's syncs took 800 ms. The first handed the cluster group to the third, which lost it
before the second had its vote. A cycle took 3 to 5 s and two elections, and recurred in 4 of 5 runs, as often as every 30 s. No call failed.

**Cause.** `isSuccessor` accepts one sample of a write below 1 s, but a write can wait for two syncs, so the successor hands the group back. `runLearnerChecks` repeats the transfer without a backoff.

**Fix** (`isAwaitingLearnerForQuorum`). While a restarted voter is catching up and every quorum needs the leader's disk, that leader hands over at a write of 2 s instead of 1 s.
No other leader could commit faster.

**Failed attempts.** Without the bound of 2 s, a leader with a hung disk kept its term, which blocked the survey that would have given the vote. With the bound, syncs of 1.8 and 3 s
gave the vote less often than before, because only a survey between two terms could give it. That revealed [barrier1](barrier1-slow-commit-gives-no-vote.md), whose fix this one needs.
That fix alone left the test failing in 8 of 8 runs.

**Rejected, reasoned only.** A backoff of the transfers would leave the server without a vote.

**Cost.** In that state, a leader with a hung disk keeps its term 1 s longer.

**Tests.** `TestClusterGroupMovesAtMostOnceToVoterWithSlowDisk` failed 15 of 15 runs before, and passed 40 of 40 after. `TestServerRegainsVoteBesideLeaderWithHungDisk` fails without the bound.
On real processes, three runs had at most two elections in 100 s. So had one run before the fix, so they show little.
