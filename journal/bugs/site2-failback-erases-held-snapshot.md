# site2: a failback erased a held snapshot from both sites

Found by a model testing the mirror.

- **Symptom:** the old primary had expired its copy of a snapshot, on which the promoted site then placed a hold. Two switches erased it everywhere.
- **Cause:** a standby dropped a record below its checkpoint that it could not cut, and a scan deleted every record that the primary lacked, without a look at its hold.
- **Fix:** a standby destroys a snapshot or hold only on a logged deletion of its ID, and keeps the others as local ones. `switch` names a snapshot that would stay behind, and refuses.
- **Cost:** such a switch needs `--allow-differences`. A snapshot that is deleted while the primary is detached stays in the other site until it is deleted there.
- **Test:** `TestSnapshotThatFormerPrimaryHasDeletedSurvivesFailback`, `TestFailbackAppliesLoggedDeletionsAndReleases`.
