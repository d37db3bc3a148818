# con7 (open): 16 locks on large directories fill the lock table

**Found by** a model testing WebDAV.

**Symptom.** Every further `LOCK` gets 507, although the manual promises room for about 800.

**Cause.** The record of 1,024 files takes up to 16 KiB of the 256 KiB that the locks of a volume share.

**Test.** `TestLocksOnLargeDirectoryLeaveRoomForOtherLocks` is expected to fail.
