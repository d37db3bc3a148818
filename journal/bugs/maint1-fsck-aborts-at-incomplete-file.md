# maint1: `fsck` aborted at an incomplete file with a lost block

**Found by** a model testing the operator's tools. After a `force-rejoin` that lost the truncates of a log rotation, `fsck` omitted 11 of 19 unreadable files and named no snapshot.

**Cause.** To name a file with a lost block, `fsck` reads its map and its link count. Since [rack1](rack1-recovery-publishes-partial-upload.md), both fail for an incomplete file, and that error ended the check.

**Fix.** The lookup allows an incomplete file, and the link count comes from the inode alone. Ignoring the error would have missed a snapshot in which the file has no name.

**Test.** `TestFsckCompletesBesideIncompleteFilesWithLostBlocks`, which failed first.
