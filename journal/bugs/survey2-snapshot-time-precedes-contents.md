# survey2: a snapshot's listed time was up to 30 s before its contents

**Found by** a model testing the fix of [term6](term6-snapshots-on-slow-disks.md).

**Symptom.** One shard had no quorum for 24 s during a `snapshot create`. The snapshot held writes that began 23 to 24 s after its listed time. In release 3236469 the difference was 4 s.

**Cause.** An attempt's first commit recorded the time, and the attempt then waits for every shard. The fix of term6 raised its timeout from 10 s to 30 s.

**Fix** (`cluster/snapshot_coordinator.go`). The coordinator reads its clock after every shard has confirmed the freeze, and before it sends a cut. A shard that has thawed refuses the cut,
so a published snapshot has exactly the contents of that instant. The publication carries the time as `freeze_time_ns`, from feature level 2 on. A backup's temporary snapshot is never published,
and gets it in the response at any level.

**Insufficient attempt.** A timeout of 10 s for the probe and the freeze only bounded the difference. It stays for clusters below feature level 2, and fails an attempt whose probe and freeze take longer.

**Rejected, reasoned only.** The time of the publication's own log entry follows the cuts, so the snapshot would lack writes that were acknowledged before it.

**Cost.** One field of a command, and no further round.

**Limits.** Older snapshots keep their times. A scheduled snapshot's name is reserved by the first commit, so it still has the start of the attempt.

**Tests.** `TestSnapshotHasContentsOfItsListedTime` and `TestTemporarySnapshotHasTimeOfItsFreeze` failed with the timeout alone, and `TestSnapshotTimeIsNearCutAfterShardOutage` without it.
On real processes, in one run each and in whole seconds, the newest write followed the listed time by 23 s at first and by 3 s with the timeout. With the fix it preceded it.
