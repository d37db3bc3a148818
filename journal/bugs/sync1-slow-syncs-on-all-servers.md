# sync1: slow syncs on every metadata server

**Found by** a model fixing the quotas.

**Symptom.** With simulated syncs of 950 ms or more on all three servers and a quota, the cluster group lost its leader and elected no other, so every call failed after 30 s.
The reproduction also showed timeouts at 800 ms, and at 1.1 s without a quota. The reproduction did not: its few truncates caused no leader change there.

**Causes.** A leader whose write is 1 s old hands its group to any follower that has synced more, even one with an equally slow disk. A vote counts only once it
is durable, and the election timeout of 0.6 to 1.15 s included that sync, so each candidate gave up first.

**Fix.** A replica that knows no leader suspends its election timeout while it has a pending write. That ends after 5 s, because a candidate with a hung disk
would otherwise block the surveys of rejoining servers. The first version lacked that bound.

Heartbeat responses carry the duration of the follower's last or pending write. A leader gives way only to a follower whose duration is at most a third of the age of its own write.
On equal disks the ratio reaches 2, because a write can wait for the sync before its own. An older release reports 0, and so counts as fast.

**Cost.** A candidate with a hung disk blocks surveys 5 s longer. A leader with a slow disk stays if no follower's is three times as fast.

**Limits.** An election on such disks can take several rounds, because a voter's sync can end later than the candidate's. By the code, syncs of over 6 s end no election.

**Tests.** `TestElectionEndsWithSyncsAboveElectionTimeout` and `TestLeaderWithSlowDiskGivesWayOnlyToFasterDisk` failed before their fixes.
`TestQuotaIsDividedWithSlowSyncsOnAllServers` failed in 23 of 25 runs with the first fix alone, and in none of 25 with both.
On real processes with each `fdatasync` delayed by 1.5 s, four truncates under a quota caused 14 elections and took up to 31.5 s before, and none and up to 14.6 s after (one run each).
