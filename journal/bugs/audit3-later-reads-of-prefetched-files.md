# audit3: the audit omitted later reads of prefetched files

Found by a model testing the mount. A regression of the fix of acl8.

- **Symptom:** a mount read 20 files, and two hours later their new contents. That hour had 2 records of reads, and prefetches for the others.
- **Cause:** a client reported one cached read for each file, and remembered that for as long as it remembered the file.
- **Fix:** each request of a prefetch makes the next read report itself again.
- **Test:** `TestFileAuditHasReadAfterEachPrefetch`.
