# win8: a save in place left no old version in the trash

**Found by** a model testing the released programs. A WebDAV `PUT` with a lock token or `If-Match`, which is each save of Windows and Office, overwrote the file. So did an SMB open with an overwriting disposition.

**Cause.** The trash keeps removed entries, and these saves remove none.

**Fix.** The front end uploads a copy of the old contents into a file without a name. A new kind of link, conditional on the entry, gives that file a trash record and no name. The overwrite follows.

Rejected:
- Replacing the inode. It splits hard links, and the writes of programs that have the file open go to the trash ([con9](con9-chunked-put-under-lock-loses-appends.md)).
- A copy on the servers. Each block is sealed for its file ID.
- Recording the copy after the overwrite. A crash between the two would lose it. In this order a refused save can leave a spare version.

**Second fix.** The first one overwrote without a copy above 1 GiB. Now the size has no limit.

**Undone.** 02aaafb5 also refused a save without room for the copy, or of a damaged file. That broke the released promise that overwriting always works, so these saves go on without a copy again.
At a full quota, SMB can thus empty a file and then refuse its larger new contents, as every release has.

**Narrowed.** The copy took quota or space that the save needed ([quota1 and space1](quota1-trash-copy-takes-space-of-save.md)). It is now made only without a quota, and with ample space.

These designs for keeping the old version were assessed by reading, and not built:
- Replacing the inode. The old one counts against the quota for the grace period, so SMB's writes would fail and leave an empty file.
- Truncating first, and uploading the copy from the client's memory. A crash loses it, a conditional `PUT` is no longer atomic, and the copy holds the freed quota for the grace period.
- Contents that are created outside the quota. Their shard cannot see the inode, so a modified client could name them or hold them open, and nothing would evict them.
- The likeliest fix: add the trash record first, and let the shard of the names grant the contents as many blocks as the original has. Each record then counts against the trash's limit, and can be evicted.
  It needs a new exchange between shards, a state for an incomplete entry, and support for both in restore, rekey, fsck and the mirror.
- For a damaged file, a copy with holes for the lost blocks. Its restore would return zeros as if they were the contents.

**Cost.** Feature level 4. Each such save reads and uploads the old contents, which occupy space for the grace period.

**Tests.** `TestPutInPlaceKeepsOldContentsInTrash`, `TestTrashCopyIsRestorable` and `TestOverwriteKeepsOldContentsInTrash`. `TestOverwriteSucceedsAtFullQuota`, `TestTrashCopyDoesNotPreventOverwriteAtFullQuota` and
`TestTrashCopyDoesNotPreventOverwriteOfDamagedFile` replace the tests that required the refusal. No test has a file above 1 GiB. On real processes, smbclient overwrote one of 1,100 MiB, which was then restored intact.

**Still open after that.** A volume with a quota gets no copy, nor does a file above a sixteenth of the available space. `TestTrashCopyDoesNotPreventOverwriteAtFullQuota` marks the missing copy as a known bug.

**Third fix: no copy.** The copy was the cause of win8, quota1, space1, and of two finds by a model that tested the second fix:

- save1: an SMB overwrite could never succeed if the copy outlasted the client's timeout, as for 60 MiB at 16 Mbit/s.
- save2: another laptop's save during the copy was then truncated, and was in no trash entry.

The trash now gets a **trash version**: an inode of its own, whose contents are a pin on a generation of the file (`server/meta/content/trash_version.go`). It is in the file's shard, so one command deletes it and
ends the pin. Tombstones, the cleanup of sessions, the purge of a volume, the trash's limits and the eviction for space thus apply unchanged. It is trashed from the start, so it is never in the quota.
The commit that overwrites the file moves the pin to the generation that it replaces. The copy and both cluster-wide queries are deleted.

Rejected:
- A trash record that names the live inode and a generation. It needs new kinds of tombstone, of cleanup after a crash and of accounting.
- A truncate that is conditional on the kept generation. Each conflict would add a version, and an appender could starve it.

**Cost.** A save takes four more requests, of which two are commits, whatever the file's size. A restore and a rekey copy the version. A file keeps 1,024 versions, because each is a pin.
Storage servers learn of the first evictable blocks up to 2.5 s later, so an SMB write that finds no space within 5 s of its overwrite waits and is repeated once. A damaged file's version keeps `fsck` unhealthy until it is purged, like a replaced file.

**Tests.** `client/vfs/trash_version_test.go` replaces `trash_copy_test.go`. Three tests of the copy's check of space went with that check. `TestOverwriteEvictsItsOldVersionForSpace` and `TestFsckNamesDamagedTrashVersionAndNotItsFile` are new.
