# A schedule stayed stopped after the confirmation of a recovered volume

**Found by** a model reading the recovery code.

**Symptom.** No snapshot of an unconfirmed volume expires, so its schedule can reach 1,024 snapshots. It stayed stopped after `backup confirm`, until one was deleted by hand.

**Cause.** Only the publication of a scheduled snapshot expired the others, and the limit refused it.

**Fix.** At the limit, a scheduled creation first expires that schedule's snapshots. Before the confirmation the schedule still stops, and `status` reports it.

**Test.** `TestScheduleAtSnapshotLimitResumesAfterConfirmation`. It was not run on real processes, where it takes 17 hours.
