# key5: a new leader reports no stalled schedule (open)

**Found by** a model testing the fixes of the [recovery tools](bug-section17-recovery-tools.md). The refused volumes are only in the leader's memory, so a new leader learns of them at
their next attempt. No fix has been tried. `TestScheduleAtSnapshotLimitIsUnhealthy` shows it.
