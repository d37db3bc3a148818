# site18: a failback after `mirror detach` dropped holds

Found by a model testing the mirror.

- **Symptom:** every earlier snapshot became local, and a hold placed since the promotion ended in both sites.
- **Cause:** without a checkpoint, every snapshot counted as unmirrored, and the successor's records were dropped.
- **Fix:** records are matched by ID, and the old primary's own checkpoint bounds its unmirrored snapshots.
- **Cost:** none.
- **Test:** `TestFailbackAfterDetachMatchesSnapshotsByID`.
