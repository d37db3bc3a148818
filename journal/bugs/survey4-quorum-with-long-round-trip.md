# survey4: a quorum with a round trip of 0.8 s keeps no leader

**Found by** a model testing slow and broken links. **Open.**

**Symptom.** One of three metadata servers was down, and the round trip between the others rose to 0.8 s. Every write timed out, in 2 of 2 runs. It passed at 0.5 s. Release 3236469 fails too.

**Cause.** Raft's `CheckQuorum` runs every `electionTicks`, which is 600 ms. Each new leader steps down at its first check, before a response can arrive.

**Fix.** None attempted: no time remained to test a change of `consensus`. A new leader's first check could be postponed by the measured round trip.

**Test.** `TestQuorumWithLongRoundTripKeepsLeader` is expected to fail, and may pass, because the timing of elections is random.
