# A duplicated pong delays the detection of a silent server

**Found by** one failure of `TestCallProceedsBeforeResetArrives` during the work on [slow links](hist3-slow-links.md). Several hundred reruns passed.

**Symptom and cause.** A commit waited on a dead connection for its whole timeout of 2 s. On a simulated network without delay the round-trip estimate stays 0, so
the next sample was not clamped. A pong that the network duplicated seconds later raised the estimate to seconds, and with it the silence that makes a
server unresponsive. TCP duplicates nothing, so only simulations were affected.

**Evidence.** With a ping forced into the phase of duplicates and varied seeds, 7 of 90 runs failed with the same error, and none with the fix. That the original
failure had such a ping is inferred. Two earlier attempts, without the ping or with one seed, showed nothing.

**Fix.** A pong that acknowledges nothing new is ignored.

**Test.** `TestDuplicatePongIsNoRoundTripSample`.
