# rack2: a restart ended a drain's wait for its failure domain

**Found by** a model testing the fix of oper1.

**Symptom and cause.** A draining server counted as lost once it was marked down, so a stop of 15 s put several copies in one rack.

**Fix.** The drain keeps waiting until the server is evicted, or another server of the group is down. So `TestDrainWaitsForSpaceInItsFailureDomain` now evicts its server.

**Test.** `TestDrainKeepsWaitingDuringRestart`.
