# admin1: a repeated restore reported success for a volume that force-rejoin had emptied

**Found by** a model testing the operator's tools. A restore finished while one replica of the shard of names was down, and the other two then lost their disks.
After `force-rejoin`, a second `backup restore` printed "An earlier run has restored this backup" and exited with 0. The volume had none of its 20 files.

**Cause.** The fix of bak9 took a published and unconfirmed volume for a complete one. A recovery can remove commits from before the publication. It also
suspends volumes that were confirmed long ago, which then looked the same. 3236469 refused every repetition.

**Fix.** `checkFinishedRestore` refuses in any cluster that has had a recovery, and names `backup extract`. It is a read, so it needs no feature level.

**Rejected.** A record of the recovery number at each publication. It would add a field to the state machine only to turn one harmless refusal into a success.

**Cost.** In such a cluster, the repetition of a later, intact restore is refused too.

**Test.** `TestRestoreIsNotReportedAsFinishedAfterRecovery`, which failed before.
