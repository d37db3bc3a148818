# con8: a lock holder's `PUT` in another spelling replaced the inode

**Found by** a model testing the released programs. On a volume that ignores case, a mount that had the file open then appended to the trashed inode.

**Cause.** The check of the lock recorded the file under the spelling of the `LOCK`, and the `PUT` looked for its own.

**Fix.** The check uses the spelling of the request, also for the destination of a `COPY` or `MOVE`.

**Cost.** None.

**Test.** `TestLockedPutInOtherSpellingIsInPlace`. The script failed before the fix; this test was not run without it.
