# verify1: the guard of pass3 omitted the shard of names

**Found by** a model testing the fix of [pass3](pass3-spare-file-replaces-target.md). A mount created `doc.tmp` before the period that `force-rejoin` lost, and wrote it within that period.
If the recovered shard also had the volume's names, `blindfs mv doc.tmp doc` exited with 0 and emptied `doc`, for 4 and 3 of 16 targets. Release 3236469 lost 5.

**Cause.** A rename read no history for a source in its own shard, since a log that has the rename has the earlier commits. That reasoning does not cover a rename after the recovery.

**Fix.** It reads the history there too if the inode is from a spare file. Such a rename then costs the same read as in any other shard.

**What remains.** By reading, a creation that finds no spare file, such as a mount's first, has no mark. That is a case of redo2.

**Test.** `TestFileFromSpareInNameShardWithLostWritesReplacesNoOtherFile`, which failed before.
