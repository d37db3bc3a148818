# win8: a save in place left no old version in the trash

**Found by** a model testing the released programs. A WebDAV `PUT` with a lock token or `If-Match`, which is each save of Windows and Office, overwrote the file. So did an SMB open with an overwriting disposition.

**Cause.** The trash keeps removed entries, and these saves remove none.

**Fix.** The front end uploads a copy of the old contents into a file without a name. A new kind of link, conditional on the entry, gives that file a trash record and no name. The overwrite follows.

Rejected:
- Replacing the inode. It splits hard links, and the writes of programs that have the file open go to the trash ([con9](con9-chunked-put-under-lock-loses-appends.md)).
- A copy on the servers. Each block is sealed for its file ID.
- Recording the copy after the overwrite. A crash between the two would lose it. In this order a refused save can leave a spare version.

**Cost.** Feature level 4. Each such save reads and uploads the old contents, which count against the quota for the grace period. So there is no copy of a file above 1 GiB, or without room: an overwrite must stay possible.

**Test.** `TestPutInPlaceKeepsOldContentsInTrash`, `TestTrashCopyIsRestorable`, `TestTrashCopyDoesNotPreventOverwrite` and `TestOverwriteKeepsOldContentsInTrash`.

**Open.** `TestTrashCopyDoesNotPreventOverwrite/quota` marks the missing copy as a known bug.
