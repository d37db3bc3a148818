# copy7: a WebDAV `COPY` got 201 with an empty copy of a replaced directory

**Found by** a model testing the fix of [copy3](copy3-webdav-copy-omits-moved-file.md), which caused it.

**Symptom.** During the copy of 11,000 entries, a mount exchanged a subdirectory with a new one that had the same names, and removed the old one. The copy lacked those files, although their paths had always existed.

**Cause.** Above 8,192 entries, a listed file can be unlinked for longer than the grace period before its capture. The request then looked for its successor only in the listed directory, which was removed too.

**Fix.** If that directory lacks the name, the request takes the file that has the listed path (`findSuccessor`). If the root itself was removed, it fails with 404, as before.

**Cost.** One lookup of a path for each file that was removed before its capture.

**Test.** `TestCopyTakesFilesOfSuccessorOfRemovedDirectory` failed before.
