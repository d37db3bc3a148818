# order3: a quorum with one slow disk elects no leader

**Found by** a model checking recorded histories.

**Symptom.** One of three metadata servers took 1.5 s per sync, and the leader was killed. Every call failed for as long as the disk was slow, while the terms kept rising.

**Cause.** A vote is sent once it is durable. Only a replica's own write suspended its election timeout, so the fast candidate had given up before each vote arrived.

**First fix** (`consensus/slow_vote.go`). Pre-vote responses report their sender's write time, and a transfer of leadership reports that of the slowest voter. A candidate waits twice as long, up to 5 s.
A replica whose vote has been pending for 0.3 s ignores pre-votes, because its grant would end the term that the vote decides. Older releases report no time. Only the timing of elections changes.

**Failed attempts.** A candidate that learned the delay from a late vote sufficed for three servers at 1.5 s. With five, the two fast servers ended each other's terms. Without the time in
transfers, the preferred leader lost each takeover to the other fast server, and tried again.

**Its cost.** While a responding voter's writes take over 0.3 s, a campaign that fails lasts up to 5 s longer. The first campaign is still lost if the slow replica has not written since its disk became slow.

**Second fix.** With five servers, a failover still took several elections. A trace at 4 s per sync showed why: the first campaign had no report of the slow disk, later ones gave up after 5 s, and a slow winner
handed over for its stalled disk, although every quorum needed that disk. Now a voter reports every 0.1 s that its vote is pending, for up to 10 s, and the candidate waits while it does. That replaces the reported write times.
A leader whose disk is in every quorum stays, and no leader rebalances while every quorum has a stalled disk.

| Longest call in virtual time, five servers, 20 runs | 1.5 s per sync | 2.5 s | 4 s |
| --- | --- | --- | --- |
| Before, s | 9 to 12 | 15 to 30 (one failed) | All failed |
| After, s | 7 to 10 | 10 to 17 | 16 to 24; up to 28 in 100 more runs |

**Cost.** A candidate with a hung disk blocks surveys for 10 s instead of 5. During a rolling upgrade, a candidate and a slow voter of different releases do not wait for each other. The second fix was not run on real processes.

**Still open.** The vote, the term's first entry and the commit each wait for up to two syncs, so the longest call takes 7 syncs. At 4 s none of 200 runs with three or five servers failed. At 5 s 2 of 16 did, and at 6 s 15 of 16.

**Tests.** `TestElectionWaitsForVoterWithSlowDisk`, now up to 4 s per sync. `TestElectionWaitsForVoterWithVerySlowDisk` is expected to fail, now at 12 s.

**A related lead: a leader behind a link of 400 ms keeps its shards.** In virtual time, with three servers, it stayed at round trips of 200, 400 and 600 ms, and a commit took one round trip. It was replaced at 800 ms and more.
No call failed, and slow links are only promised to delay calls, so the threshold stays. `docs/reliability.md` states it.
