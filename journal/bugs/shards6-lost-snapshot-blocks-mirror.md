# shards6: a held snapshot that force-rejoin had lost stopped its volume's mirror for good

Found by a model testing the operator's tools.

- **Cause:** the catalog still lists the snapshot, its hold prevents the deletion, and every attempt began with its round.
- **Fix:** after a recovery of the primary, the mirror asks every shard for a member's snapshot before its round. It logs a lost one and goes on, and `switch` names it as a difference.
- **Cost:** one request for each shard and snapshot, only after a recovery. The standby lacks the whole snapshot even if only one shard has lost it.
- **Test:** `TestLostHeldSnapshotDoesNotStopMirrorOfItsVolume`.
