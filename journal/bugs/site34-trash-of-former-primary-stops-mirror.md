# site34: a former primary's own trash stopped the mirror

Found by a model testing the first fix of [site4](site4-mirror-stops-trash-eviction.md).

- **Symptom:** both sites have the same capacity. After a switch, the old primary keeps 144 MiB of trash, and a round of 100 MiB got `ENOSPC` for good. It evicted 4 of 36 entries without freeing a block.
- **Cause:** a hidden snapshot retained every file whose inode it had, also one without a name. So the checkpoint kept the evicted files until the next round ended, and that round waited for their space.
- **Fix:** no round, rollback or comparison reads a file that has no name in its snapshot. When the trash erases a file that no visible snapshot has and no hidden one names, its tombstone says so, and the snapshots get
  "absent" instead of its last state. Eviction selects only such files, so each one frees space at once. The leader's list of pending evictions is gone. The same case now evicts 12 entries, and the round ends.
- **Cost:** it needs feature level 4. Each erasure reads the inode's versions. In a shortage, a shard searches the records of each mirrored volume, once for each change of its snapshots. A file that was removed since the checkpoint is not evicted while the mirror is down.
- **Tests:** `TestRoundEvictsTrashOfFormerPrimary`, `TestTrashFromBeforeCheckpointIsEvictedWhileMirrorIsDown`, and `TestCheckpointKeepsPurgedFileThatHasNameInIt`, which rolls back to such a checkpoint.

| Other option | Why not |
| --- | --- |
| Let an operator purge a standby's trash | The checkpoint would still retain the blocks. |
| Let the file's shard decide by the time of its trash mark | Marks of earlier releases have no such time. The volume's shard knows each snapshot's names exactly. |
| Apply the rule to visible snapshots too | `df` and the eviction count by the newest snapshot that lacks an inode. Counting by names needs two bounds for each file, and a change of the stored sums. |

A member's snapshot still retains that trash ([site40](site40-mirrored-snapshot-retains-trash.md)). The old version of a save in place can still be evicted without effect while a snapshot shares it, as [the limits](../../docs/trash.md#saves-in-place) say.
