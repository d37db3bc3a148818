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

**Open.** A volume with a quota gets no copy, nor does a file above a sixteenth of the available space. `TestTrashCopyDoesNotPreventOverwriteAtFullQuota` marks the missing copy as a known bug.
