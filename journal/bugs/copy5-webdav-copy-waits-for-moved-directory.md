# copy5: a WebDAV `COPY` got 503 after a busy directory had left its source

**Found by** a model testing the fix of [copy6](copy6-webdav-copy-omits-moved-file.md), which caused it.

**Cause.** The listing took an absent inode as renamed while its change index rose. A directory's also rises with each of its entries.

**Fix.** An absent directory is no longer required once its parents lead to the volume's root without passing the source.

**Test.** `TestCopyOfBusyTreeOutlastsBusyDirectoryThatLeavesIt` failed before.
