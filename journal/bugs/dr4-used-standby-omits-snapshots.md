# dr4: a standby that had been tried out omitted the first snapshots

Found by a model testing the mirror.

- **Symptom:** `switch` succeeded without the primary's held snapshot.
- **Cause:** the standby's own snapshot IDs became its floor.
- **Fix:** a cluster that has had a volume or a snapshot is not empty.
- **Cost:** such a cluster must be created again.
- **Test:** `TestUsedClusterIsNoStandby`.
