# fuse8: the writeback of a mapping replaces a later `futimens`

**Found by** a model testing the mount.

**Symptom.** After a store into a shared mapping, `futimens` and `close`, the file had the time of the `close`.

**Cause.** Every commit sets the modification time. Buffered writes were committed before that time was set, but dirty pages were not.

**Fix.** The mount makes the kernel write them back first, and waits for deferred commits.

**Cost.** Setting the time evicts the cached pages of a file that is open with `O_RDWR`.

**Test.** `TestModifyTimeOutlivesEarlierStores`.
