# ops6, meta5: one name without contents blocked its directory

**Found by** models that tested operations and the metadata servers.

**Symptom.** After `force-rejoin` of a shard with contents, `ls` of a directory with one recent file failed, as did `rm`, `put` and `mv` of that file and every backup. `fsck` named no file.

**Cause.** A lookup or a page failed as a whole if one inode had no contents, and every mutation resolves its path first.

**Fix.** Lookups and listings return such a file with a mark. `Stat`, a directory entry's `Info`, opening and reading fail with `ErrDataMissing`; removing, renaming and replacing work.
`fsck` names the file, and each snapshot that an initial shard has lost. Showing it as an empty file was rejected, because a copy would then succeed.

**Cost.** `fsck` makes one call per snapshot and shard. A WebDAV listing shows such a file with 1 byte, because a client that missed it would delete its own copy.
A backup still fails until the file is removed.

**Test.** `TestFilesWhoseContentsAreLost`. `ls`, `cat`, `cp` and `rm` on a real mount were checked once, outside the test suite.
