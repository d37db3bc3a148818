# distant1: votes split again and again over slow links

**Found by** a model testing real processes. With round trips of 1.4 to 1.8 s between three metadata servers, a kill left a shard without a leader for about 30 s, and calls failed.

**Cause.** [The rules against split votes](../split-votes.md) lasted 2 ticks. The requests of two campaigns that crossed on a slower link arrived after that, so each voter granted the other's.

**Fix** (`consensus/split_vote.go`). For a pre-candidate both rules last an election timeout, and all their periods grow with the group's time scale.

**Failed attempt.** Periods of 2 ticks and 1.5 measured round trips fixed 1.6 s, but not 150 or 600 ms, probably because the estimate between two followers rises slowly after a link has become slow.

| Longest election after a hang, s (virtual time, three servers, 16 to 24 runs) | 150 ms | 600 ms | 1.6 s |
| --- | --- | --- | --- |
| Before | 2.1 | 10.9 | 37.4 |
| The failed attempt | 2.1 | 10.2 | 9.0 |
| After | 1.0 | 3.8 | 8.9 |

**Cost.** A pre-candidate of a better rank that hears a rival but cannot win withholds its pre-vote for 0.6 s instead of 0.1.

**Test.** `TestSimultaneousCampaignsOverSlowLinkDoNotSplit` failed in 10 of 10 runs before. On real processes, the last shard had a leader 15 s after the kill, and no call failed (one run; the bug showed in one of three).

**A related limit.** A client alone works at a round trip of 2 s on real processes. With 1.5 s between *all* nodes, in virtual time, leaders stay and clients connect, but the first creation of a file fails after its timeout.
It takes about 18 round trips at 600 ms. At 2 s, servers also failed to read access rights within the 5 s of their lease. No fix was tried (rtt1).

**Still open.** A later run of the finder's script, on a busy machine, had its last election 14 s after the kill, and yet 7 of 1,429 calls timed out; its control passed. The fourth release was not run.
In virtual time, with six shards and a round trip of 1.8 s, the longest call after a crash took 11 to 18 s in 16 of 18 runs, 28 s in one, and timed out in one. The cause of those two was not traced, and no fix was tried.
`TestCallsOutlastFailoverBetweenDistantServers` is expected to fail in some runs.
