# site17: a backup that was resumed on the other site verifies, and cannot be restored

**Found by** a model testing two sites.

**Symptom.** `backup restore` exited with 1: "file ... was restored at generation 9 ..., but the window has 33".

**Cause.** A snapshot has one ID on both sites, but each counts its own generations. The windows of the interrupted file carried both states.

**Fix.** The writer and the reader of a stream give all windows of a file the state of the first, and fail if the block count or the edge block differs. So such backups of the previous release restore too, and `verify` rejects what a restore would.

**Test.** `TestWindowsOfOneFileGetOneState`, `TestBackupResumesWithOtherGenerations`.
