# shards5: after a promotion during its failback, a volume with lost names listed as empty

Found by a model testing the operator's tools. It is a rest of [shards1](shards1-lost-shard-leaves-empty-volumes.md).

- **Cause:** the successor's catalog replaces the mark at once, but the files only at the end of the first round. A promotion in between returned to a cut of the empty volume.
- **Fix:** the checkpoint keeps the volume's record, and a promotion gives the mark back; see [site28](site28-promotion-during-failback-has-no-key.md).
- **Test:** `TestVolumeKeepsLostNamesUntilFailbackHasCopiedIt`.
