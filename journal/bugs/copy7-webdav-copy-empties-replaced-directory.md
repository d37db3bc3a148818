# copy7: a WebDAV `COPY` got 201 with an empty copy of a replaced directory

**Found by** a model testing the fix of [copy3](copy3-webdav-copy-omits-moved-file.md), which caused it.

**Symptom.** During the copy of 11,000 entries, a mount exchanged a subdirectory with a new one that had the same names, and removed the old one. The copy lacked those files, although their paths had always existed.

**Cause.** Above 8,192 entries, a listed file can be unlinked for longer than the grace period before its capture. The request then looked for its successor only in the listed directory, which was removed too.

**Fix.** If that directory lacks the name, but another one has its path and that name, the request fails with 503 (`findSuccessor`).

**Failed attempt (copy9).** The first fix copied the file at that path. A model found that this put the files of a directory with mode 0700, or behind a new symbolic link, into one with the listed mode.

**The same mistake (copy10).** That model also removed the whole source during the copy, and got 201 with 1,159 of 11,008 files, because only the first batch read the root.
The request now fails with 404 if the source no longer has its path when it would omit a file.

**Second failed attempt (copy11, copy12).** The next fix looked only at paths. A third model got 503 for a lock file that was created again between the two lookups, and 201 with 1,023 of 11,000 files
when a new directory had taken the removed source's name. Both checks now compare IDs.

**Third failed attempt (copy13).** That fix let the copy of a renamed source go on, but looked for a replacing directory below the old path. A fourth model got copy7 again there.

**Cost.** Up to three more lookups for each file that was removed before its capture. Such a request also gets 404 if its source was only renamed.

**Tests.** `TestCopyFailsIfDirectoryIsReplacedOrSourceIsRemoved`, `TestCopyOmitsNoFileOfReplacedOrMovedSource` and `TestCopySucceedsBesideRecreatedFile` failed before.

**Not examined.** By the fourth model's reading, the copy still omits the files of a replaced directory whose ancestor in the source was renamed, and those that an unfinished `rm -r` has removed. Their listed paths no longer exist.
