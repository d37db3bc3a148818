# win8: a save in place left no old version in the trash

**Found by** a model testing the released programs. A WebDAV `PUT` with a lock token or `If-Match`, which is each save of Windows and Office, overwrote the file. So did an SMB open with an overwriting disposition.

**Cause.** The trash keeps removed entries, and these saves remove none.

**Fix.** The front end uploads a copy of the old contents into a file without a name. A new kind of link, conditional on the entry, gives that file a trash record and no name. The overwrite follows.

Rejected:
- Replacing the inode. It splits hard links, and the writes of programs that have the file open go to the trash ([con9](con9-chunked-put-under-lock-loses-appends.md)).
- A copy on the servers. Each block is sealed for its file ID.
- Recording the copy after the overwrite. A crash between the two would lose it. In this order a refused save can leave a spare version.

**Second fix.** The first one overwrote without a copy above 1 GiB, without room, and for a damaged file, so that an overwrite stayed possible. At a full quota, SMB thus emptied the file, and could then refuse its larger new contents.
Now the size has no limit, and a save whose copy fails is refused.

Rejected for those cases:
- Replacing the inode. The old one counts against the quota for the grace period, so SMB's writes would fail and leave an empty file.
- A copy outside the quota. Servers cannot tell it from any other file without a name, so a modified client would have no quota.

**Cost.** Feature level 4. Each such save reads and uploads the old contents, which count against the quota for the grace period. Without that room it fails, as a save through a temporary file does.

**Tests.** `TestPutInPlaceKeepsOldContentsInTrash`, `TestTrashCopyIsRestorable` and `TestOverwriteKeepsOldContentsInTrash`. `TestTrashCopyFailsWithoutQuota`, `TestTrashCopyOfDamagedFileFails` and
`TestOverwriteWithoutQuotaForTrashCopyKeepsFile` failed before the second fix. The first of these replaces a test that required the overwrite without a copy.
No test has a file above 1 GiB. On real processes, smbclient overwrote one of 1,100 MiB, which was then restored intact.
