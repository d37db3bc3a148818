# con9: a lock holder's chunked `PUT` replaced the inode

**Found by** a model testing the released programs. A mount that had the file open then appended to the trashed inode. macOS sends such requests.

**Cause.** Only a `Content-Length` made a body count as small.

**Fix.** A body of unknown length is buffered, and streamed only once it exceeds 32 MiB.

**Cost.** The upload of such a body starts after its first 32 MiB.

**Test.** `TestChunkedPutUnderLock`. The script failed before the fix; this test was not run without it.
