# order3: a quorum with one slow disk elects no leader

**Found by** a model checking recorded histories.

**Symptom.** One of three metadata servers took 1.5 s per sync, and the leader was killed. Every call failed for as long as the disk was slow, while the terms kept rising.

**Cause.** A vote is sent once it is durable. Only a replica's own write suspended its election timeout, so the fast candidate had given up before each vote arrived.

**Fix** (`consensus/slow_vote.go`). Pre-vote responses report their sender's write time, and a transfer of leadership reports that of the slowest voter. A candidate waits twice as long, up to 5 s.
A replica whose vote has been pending for 0.3 s ignores pre-votes, because its grant would end the term that the vote decides. Older releases report no time. Only the timing of elections changes.

**Failed attempts.** A candidate that learned the delay from a late vote sufficed for three servers at 1.5 s. With five, the two fast servers ended each other's terms. Without the time in
transfers, the preferred leader lost each takeover to the other fast server, and tried again.

**Cost.** While a responding voter's writes take over 0.3 s, a campaign that fails lasts up to 5 s longer. The first campaign is still lost if the slow replica has not written since its disk became slow.

**Still open.** A failover can take several elections of two syncs each. In the simulation with five servers, the longest call took 22 s at 1.5 s per sync, and 5 of 50 runs had a call that failed at 2.5 s.
With three servers none of 50 did. Release 3236469 fails with three at 2.5 s, on real processes.

**Tests.** `TestElectionWaitsForVoterWithSlowDisk`, whose first version failed in 5 of 6 cases before. `TestElectionWaitsForVoterWithVerySlowDisk` is expected to fail. On real processes, `cat` succeeded 21 s after the kill.
