# rack2: a restart ended a drain's wait for its failure domain

**Found by** a model testing the fix of oper1.

**Symptom and cause.** A draining server counted as lost once it was marked down, so a stop of 15 s put several copies in one rack.

**Fix.** The drain keeps waiting until the server is evicted, or another server of the group is down. So `TestDrainWaitsForSpaceInItsFailureDomain` now evicts its server.

**Test.** `TestDrainKeepsWaitingDuringRestart`.

**A bug of that fix.** The drain of a dead server waited for the eviction too, against the manual. The planner cannot tell a restart from a death, but the operator's call can: `drain` now evicts a server that does not
work at the time of the call, after waiting until it is marked down. `--cancel` undoes that. On real processes such a drain took 4.4 s, and before it had not ended after 40 s.
`TestDrainOfDeadServerStartsRepairAtOnce` failed before, and `TestWaitingDrainSurvivesRestart` guards this bug on whole servers.

**Review.** Another model checked the change to `TestDrainWaitsForSpaceInItsFailureDomain`. Its assertions are intact, and its state, down and evicted, is now what the drain of a dead server produces.
But it had been the only check that such a drain does not wait, which the first test above now makes.
