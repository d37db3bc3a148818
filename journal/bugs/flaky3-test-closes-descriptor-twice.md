# flaky3: a test of the mount closed another test's descriptor

Found by a model in a full run with `-race`.

- **Symptom:** `TestFlockEndsAfterCloseOnStalledMount` got `EBADF` from `close`. It then stopped its mount all the same, and its cleanup hung.
- **Cause, by reading:** `newFileSystemWithoutKernel` closed a descriptor that it had also given to go-fuse. That library's finalizer closed the number again at a later collection. The product returns no `EBADF`.
- **Fix:** go-fuse gets a duplicate, and the other test stops its mount only after a successful `close`.
