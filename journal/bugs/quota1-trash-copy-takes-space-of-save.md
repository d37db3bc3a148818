# quota1, space1: the trash copy took the quota or space of the save

**Found by** a model testing the fix of [win8](win8-put-in-place-bypasses-trash.md) on real processes. No release has this bug.

- An SMB overwrite of 20 MiB by 30 MiB, at a quota of 36, left 23 MiB and no copy in the trash. WebDAV answered 507.
- Without a quota, an overwrite of 130 MiB at a capacity of 256 left an empty file and no copy.

**Cause.** The copy, or the uploaded part of a failed one, occupies quota and space for the grace period. `CopyToTrash` ignored `NoSpace`, so SMB truncated the file, and its writes were then refused.

**Fix.** The copy starts only if the cluster confirms that the volume has no quota, and that 16 times the file's blocks plus 16 MiB are available. If it fails with `NoSpace` nevertheless, the save is refused before the truncation.

Rejected, by reading:
- A margin within the quota. SMB does not tell the new size at the open, and a save that fits the quota must succeed.
- Refusing the save if the cluster does not answer. Each save would then depend on every shard.

**Cost.** win8 stays open for every volume with a quota. Each save in place sends two concurrent queries that involve every server, and waits up to 5 s for them. Their load was not measured.

**Tests.** `TestTrashCopyLeavesQuotaForLargerSave`, `TestTrashCopyUploadsNothingWithoutAmpleSpace` and `TestTrashCopyFailsIfSpaceRunsOutAfterCheck` fail without the fix. The tests that expect a copy now give their simulated disks a capacity.
Both cases above pass on real processes. So did 45 consecutive saves of 8 MiB at a capacity of 256, of which the first 7 made a copy.

**Remaining.** A save that needs over 15/16 of the cluster's available space can still fail because of the copy, which then has the old version.
The part of a refused copy, at most a sixteenth of the space that was available, is not freed early, so an immediate retry finds that much less.

**Superseded.** A save no longer copies, which deletes this check and its tests: see the [third fix of win8](win8-put-in-place-bypasses-trash.md).
