# site8: deleting a second name destroyed a held snapshot

Found by a model testing the mirror.

- **Symptom:** after a failback one ID had two records, and the deletion of the one without the hold dropped the data.
- **Cause:** the import stored the successor's record beside the renamed one.
- **Fix:** one record per ID. For the duplicates that exist, the leader drops no ID that a published record has.
- **Cost:** none.
- **Test:** `TestHeldCheckpointHasOneRecordAfterFailback`.
