# site9: the standby kept an erased file of an idle volume

Found by a model testing the mirror.

- **Symptom:** its blocks stayed until the volume's next change.
- **Cause:** the checkpoint was cut within the grace period of the unlinked inode.
- **Fix:** the mirror also asks the standby for changed volumes, and gives those another round.
- **Cost:** one call per shard every 20 s, and an empty round after the last removal.
- **Test:** `TestStandbyErasesRemovedFileOfIdleVolume`.
