# site12: a second failback overwrote the first one's backup

Found by a model testing the mirror.

- **Symptom:** the only copy of a site's unmirrored changes was replaced.
- **Cause:** the name had only the volume, the checkpoint and the snapshot.
- **Fix:** it has the cluster ID and the site epoch in place of the checkpoint. A transient error of the backup is also repeated now.
- **Cost:** none.
- **Test:** `TestSecondFailbackKeepsBackupOfFirst`.
