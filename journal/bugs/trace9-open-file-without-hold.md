# trace9: a newly opened file can be reclaimed within its session

**Found by** a model testing the core, by reading. In the simulator, a client is cut off for 12 s after an open, while another removes the file.
It then gets "file was deleted", although a file that it opened 2 s earlier survives. It was not run on real processes.

**Cause.** `Tree.Open`, which the SDK uses, requests its hold only after 1 to 1.5 s. Until then it relies on the grace period of 10 s, which is shorter than a session.

**Attempt.** `Volume.OpenFile` called `Tree.OpenHeld` for regular files, as the mount does. A shard whose log has used up its reserve serves reads but commits nothing,
so the call had a timeout of 1 s. After any failure, a `Stat` confirmed the file, and the background task took the hold. A file from `Volume.Open` then survived the partition.
These are the durations of `Open` in the simulator, with a round trip of 30 ms:

| Case | Without | With the attempt |
| --- | --- | --- |
| A client's first open, which now needs a session | 30 ms | 120 ms |
| A later open | 30 ms | 60 ms |
| Full metadata disks, reserve used up | 30 ms | 1,060 ms |
| The same, with a deadline of 1 s | 30 ms | Fails with "cluster unavailable" |

**Why it was dropped.** Reads that work on full disks began to fail, and any shorter timeout also expires on a slow link, where it restores the bug.
By reasoning, readers would also use up the reserve that removals need. A longer grace period delays all reclamation, and only narrows the bug.

**Fix.** The grace period is 20 s instead of 10 s while a session may be silent (`meta/namespace/grace_period.go`): for 3 s after the replicated silences listed one or the cluster group's
replica lacked a leader, and for 7 s after an election there. That covers a session's lease. The first version used 40 s, to cover a failover's extension too;
`TestSeedsWithLastingFaults` then failed in 2 seeds, because a deletion must free its quota within 35 s. So did 25 s. A constant period of 30 s was rejected without a run: it would delay every erasure, and
exceed the bounds that the tests of flapping leaders put on one.

**Cost.** A cluster with thousands of laptops nearly always has a silent session, and frees space 10 s later. A new leader that finds unlinked files then refuses takeovers for as long.

A client that had not mutated yet still lost the file after a pause of 13 s, because it had no session whose silence could be seen. An open for writing now starts one, which its first write needs anyway.

**Limits.** A reader without a session relies on the trash: with a retention of 0, its read after such a pause fails with "file was deleted".
A failover or outage of the cluster group can keep a silent session alive for over 20 s. Its lease of 15 s has ended by then, and the call fails with "file was deleted".

**Test.** `TestNewlyOpenedFileSurvivesRemovalDuringPartition`, which failed before.
