# key5: a new leader reported no stalled schedule

**Found by** a model testing the fixes of the [recovery tools](section17-recovery-tools.md).

**Symptom and cause.** For up to a minute after a change of leader, `status` was healthy although a schedule had stopped at the limit on snapshots. The refused volumes were
only in the leader's memory.

**Fix.** `status` reads them from the replicated state. A refused schedule is postponed by a minute, so it checks the volumes of the schedules that are due within one.
That is the work which the scheduler does in that minute anyway; checking every volume would read all snapshots of the cluster.

**Test.** `TestScheduleAtSnapshotLimitIsUnhealthy` failed before, and now checks each second of three attempts after a restart.
