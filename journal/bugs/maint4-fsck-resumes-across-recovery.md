# maint4: a resumed `fsck` ignored a `force-rejoin`, and named replaced files

**Found by** a model testing the operator's tools. `fsck --checkpoint` exited with 0 beside 14 unreadable files, and in another run listed 8 intact files as damaged.

**Cause.** A checkpoint was bound to the cluster's ID, which a recovery keeps. And the paths of files without contents missed the final lookup that other damaged paths get.

**Fix.** The state holds a session ID, whose range shows a recovery. A resumed check starts again after one, and a check that spans one fails. Every path is resolved again at the end, and one that has changed causes another traversal.

**Test.** `TestFsckCompletesBesideIncompleteFilesWithLostBlocks` resumes across a recovery, which failed first, and after a replacement and a move. No test has a recovery during a check.
