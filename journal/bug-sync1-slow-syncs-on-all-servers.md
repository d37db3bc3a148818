# sync1: slow syncs on every metadata server (partly open)

**Found by** a model fixing the quotas. It was not tried on real processes.

**Symptom.** With simulated syncs of 950 ms or more on all three servers and a quota, the cluster group lost its leader and elected no other, so every call failed after 30 s.
The finder also saw timeouts at 800 ms, and at 1.1 s without a quota. The reproduction did not: its few truncates caused no leader change there.

**Causes.** A leader whose write is 1 s old hands its group to any follower that has synced more, even one with an equally slow disk. A vote counts only once it
is durable, and the election timeout of 0.6 to 1.15 s included that sync, so each candidate gave up first.

**Fix.** A replica that knows no leader suspends its election timeout while it has a pending write. That ends after 5 s, because a candidate with a hung disk
would otherwise block the surveys of rejoining servers. The first version lacked that bound.

**Cost.** Such a candidate blocks them 5 s longer.

**Open.** The needless handovers remain. With a quota, single truncates took up to 15 s at syncs of 1.1 s, and some failed at 950 ms and at 2 s. The leader would need
to know its followers' sync times, which no message carries. By the code, syncs of over 6 s still end no election.

**Tests.** `TestElectionEndsWithSyncsAboveElectionTimeout` failed before. `TestQuotaIsDividedWithSlowSyncsOnAllServers` showed the open part in 23 of 25 runs.
