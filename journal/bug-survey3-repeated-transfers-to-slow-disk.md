# survey3: the cluster group moves to a slow disk and back

**Found by** a model testing the fix of [term5](bug-term5-restart-behind-broken-link.md). **Open.**

**Symptom.** Of three metadata servers, the second restarted behind a cut link to the first, and the third's syncs took 800 ms. The first handed the cluster group to the third, which lost it
before the second had its vote. A cycle took 3 to 5 s and two elections, and recurred in 4 of 5 runs, as often as every 30 s. No call failed.

**Cause, by reading.** `isSuccessor` accepts one sample of a write below 1 s, but a write can wait for two syncs, so the successor hands the group back. `runLearnerChecks` repeats the transfer without a backoff.

**Fix.** None attempted: no time remained to test a change of `consensus`. `learnerTransferInterval` could double after each transfer that gives no vote.
The fix of term5 introduced the transfers. It stays, because without it writes time out in this state.

**Test.** `TestClusterGroupMovesAtMostOnceToVoterWithSlowDisk` is expected to fail in some runs.
