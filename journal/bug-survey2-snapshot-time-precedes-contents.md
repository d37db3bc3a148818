# survey2: a snapshot's listed time was up to 30 s before its contents

**Found by** a model testing the fix of [term6](bug-term6-snapshots-on-slow-disks.md).

**Symptom.** One shard had no quorum for 24 s during a `snapshot create`. The snapshot held writes that began 23 to 24 s after its listed time. In release 3236469 the difference was 4 s.

**Cause.** An attempt's first commit records the time, and the attempt then waits for every shard. The fix of term6 raised its timeout from 10 s to 30 s.

**Fix.** The probe and the freeze, which determines the contents, share a timeout of 10 s. The next attempt records a new time. The other three commits still have the attempt's 30 s.

**Rejected, reasoned only.** A probe before the first commit would keep a deposed leader that reaches no shard from redirecting its caller, and would not limit the freeze.

**Cost.** An attempt fails if the probe and one commit take over 10 s.

**Limit.** The listed time is still the start of the attempt, so the contents can be later by its first commit and 10 s. An exact time needs a new field in the publication, and was not attempted.

**Test.** `TestSnapshotTimeIsNearCutAfterShardOutage` failed before. On real processes, the difference fell from 23 s to 3 s in one run each. The cases of term6 and vote2 still passed, twice each.
