# audit1, audit3: a listing omitted entries, and rclone deleted files

**Found by** a model testing 10600bd. Both are regressions of the fix of [dav10](dav10-removed-file-listed-without-checksum.md), and neither was released.

**Symptom.** A mount renamed a directory's only file during its listing, and `rclone rmdir` deleted the file (audit1).
A mount exchanged two directories during a listing, and `rclone sync` emptied the mirror (audit3). Both exited with 0.

**Cause.** Each listed file was opened by path for its checksum, and omitted if that path was gone. The guard of `rmdir` had already recorded the listing as not empty.

**Fix.** A listing sends every entry that it has read, and hashes the listed inode by its ID. A removed inode stays readable for the grace period of 10 s.
If one is reclaimed, the server caches the other checksums and reads the directory again. After three attempts, or if it has already sent entries,
it fails with 503 or aborts the response.

**Rejected, without building them.** Counting the sent entries and comparing the directory's ID would still omit a renamed file.
Failing at once would let one replaced file fail every slow listing, which triggers [dav7](dav7-rclone-overwrites-after-failed-listing.md).

**Cost.** A listing can name a file that has been removed since, as it already did with a cached checksum. Its download then gets 404.

**Tests.** `TestRcloneGetsNoRemovedFileWithoutChecksum` required the omission, and now requires each entry with its checksum.
It and `TestListingIsRepeatedAfterListedInodeIsReclaimed` failed before.
