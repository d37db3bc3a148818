# copy8: a WebDAV `COPY` out of a deleted snapshot got 201 without its files

**Found by** a model testing the fix of [copy3](copy3-webdav-copy-omits-moved-file.md), which caused it. 1509c7b3 gave 404.

**Symptom.** The snapshot was deleted during the request. The copy had all 600 directories and none of the 8,400 files.

**Cause.** Each read of a deleted snapshot fails with `FileDeleted`. The request took that for another client's removal of the one file, and omitted it.

**Fix.** A snapshot never changes, so the request fails with 404 if any inode of one is missing, in the listing or in the capture (`isRemoved`). A check of the root would not suffice,
because the shards drop a snapshot at different times.

**Cost.** None. As after any failed `COPY`, the entries that it has created stay.

**Test.** `TestCopyOutOfDeletedSnapshotOmitsNoFile` failed before.
