# The log archive sent commits that a recovery had discarded

**Found by** a model reading the recovery code.

**Symptom.** A server that `--lost` had named returned with discarded commits and got a snapshot, so it did not stop. As the leader it sent its archived entries to another returning server,
which applied them until its own snapshot arrived.

**Cause.** A snapshot replaces the log and the state, but not the archive.

**Fix.** A leader sends no archived entries from before the last recovery. A peer that lacks those gets a snapshot, which is the cost.

**Test.** `TestArchivedEntriesFromBeforeARecoveryAreNotSent`. It was not run on real processes.
