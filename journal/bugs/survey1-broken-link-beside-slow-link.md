# survey1: a restart behind a broken link stops service if the leader's other link is slow

**Found by** a model testing the fix of [term5](term5-restart-behind-broken-link.md). **Open.**

**Symptom.** Of three metadata servers, the second restarted behind a cut link to the first, whose round trip to the third was 0.8 s. Writes timed out over a minute later in 4 of 6 runs,
although the second and third had a fast link. It passed at 0.5 s, and with the restart before the faults. ac7e55d, which precedes that fix, fails too, as does release 3236469.

**Cause, by reading.** The third server's read indices are late, so it reports that it lags, and `isSuccessor` rejects it. It cannot replace the slow leader by an election either, because the second has no vote.

**Fix.** None attempted: no time remained to test a change of `consensus`. `findUnreachableLearner` could accept a successor that has the whole log and lags only by late read indices.

**Test.** `TestServerRegainsVoteBehindBrokenLinkBesideSlowLink` is expected to fail in some runs.
