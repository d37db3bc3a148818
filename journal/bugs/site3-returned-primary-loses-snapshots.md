# site3: switches after `promote --fenced` erased unmirrored snapshots

Found by a model testing the mirror.

- **Symptom:** a held snapshot of the returned primary never reached the standby, and two switches erased it.
- **Cause:** it lies below the standby's snapshot floor, so no round can cut it. The erasure was site2's.
- **Fix:** as [site2](site2-failback-erases-held-snapshot.md).
- **Cost:** as site2.
- **Test:** `TestSnapshotOfReturnedPrimarySurvivesSwitches`.
