# seg5: deleting files did not end `ENOSPC` on full metadata disks

Found by a model testing durability on real disks.

- **Symptom:** after all files were deleted and purged, no byte was freed, and every write was still refused.
- **Cause:** only further writes caused a flush and compactions.
- **Fix:** a server below its reserve keeps one spare of its log, and flushes every 5 s. Once deleted keys take a sixteenth of the reserve, it compacts, one table of the lowest level at a time.
  That alone left the script failing. A compaction that lacks space now fails and is repeated, since its waiting output would hold the space that the flush of the deletions needs.
- **Cost:** such a pass can rewrite the whole database.
- **Tests:** `TestLowDiskFreesDeletedKeysWithoutFurtherWrites`, `TestCompactionWithoutSpaceNeitherWaitsNorFailsDatabase`.
