# rst5: an interrupted restore from a pipe can be neither resumed nor abandoned

**Found by** a model testing the tools of operators.

**Symptom.** After `backup create --snapshot S V - | backup restore -` broke, its repeat was refused as another backup, and `--abandon` too.

**Cause.** Each backup drew a random ID, which a resume and `--abandon` both needed.

**Fix.** The ID is derived from the snapshot, and `--abandon` accepts any backup of the volume.

**Second fix (rst5-temporary).** Without `--snapshot`, each run has its own snapshot, so its restore could only be abandoned. That retired the volume's ID, because storage servers could still delete the write IDs that the next backup shares.
From feature level 4 on, `--abandon` keeps the ID and raises the restore's generation, which every request carries. The client then has each shard delete its records (`ClearRestore`), and a shard accepts a generation only once that is done.
So an interrupted `--abandon` is finished by the next restore, and a paused earlier restore cannot continue. The new one waits for each window until no storage server has it. Its start is an entry of the access log,
after which storage servers treat earlier deletions as they do after a promotion: they ask the shard.

**Rejected, by reading.** Purging through the access log would purge the finished volume when a recovered or added shard replays that log. Buffering the pipe on the client needs the volume's size there.

**Found on the way.** Without the entry in the access log, a storage server that had been cut off erased its new copy in 1 of 3 runs.

**Cost.** A method, a command and a record in each shard. A restore after `--abandon` makes a lookup and a probe for each window, one at a time.

**What remains.** By reading, the one replica that a probe could not reach can still have a window's old copy. A put then takes that copy over without `persistRepeatedPut`, so a crash of that server before the commit can erase it.
The put's other copy is new, and the commit's entry in the feed makes the server fetch it. No test covers that.
If another backup of the same snapshot resumes a restore, a member whom the first stream has staged stays in the list of `backup confirm`, even if the second stream lacks that member.

**Tests.** `TestAnotherBackupResumesOrAbandonsRestore`, `TestChangedVolumeIsRestoredAfterAbandon`, `TestAbandonedRestoreDoesNotContinue`, `TestLateDeletionOfAbandonedRestoreErasesNoNewCopy`.
