# seed5207: relayed writes stalled beside a slow disk and a broken link

**Found by** seeds 5207, 5629 and 6207 of `TestSeedsWithLastingFaults`. Each relays every client's writes, and has one slow or hung storage server and a broken link between another and a metadata server.
The drain in seed 5207 is not needed.

**Symptom.** In seed 5207, a call exceeded the simulation's 15 s in 162 of 200 runs, and took up to 41 s. None failed, and the histories were correct.

**Cause.** The relay's only quorum included the slow disk. Two servers were working on each put, so its timeout counted as congestion, which extends the next timeout. Writes took 0.6, 1.1, 3.1 and then
always 8.1 s, although the client had a fast quorum. Writers of one file, or under one lock, waited for each other.

**Fix** (`relay.getStoreTimeout`). Congestion does not extend the 500 ms while a server of the group that is not down is unresponsive to the leader, or over 500 ms farther than another.

**Rejected, reasoned only.** Declining at once would save the 500 ms, but also decline puts that succeed within them, for clients that may have no better route.

**Cost.** With both faults, each relayed write still waits 500 ms. Under real congestion, clients repeat the relay's puts while such a link lasts, or until a failed server is marked as down.

**Tests.** `TestRelayWithoutFastQuorumDelaysWritesBriefly`, whose writes took 2 to 8 s before, and `TestCallsDoNotStallDuringDrainBesideSlowDisk`. The three seeds passed 30 runs each, and seeds 7001 to 7330 one.
On real processes with a round trip of 30 ms, the longest write took 8.1 s before and in release 3236469, and 0.7 s after, in one run each.
