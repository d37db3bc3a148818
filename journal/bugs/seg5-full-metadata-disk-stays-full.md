# seg5: deleting files did not end `ENOSPC` on full metadata disks

Found by a model testing durability on real disks.

- **Symptom:** after all files were deleted and purged, no byte was freed, and every write was still refused.
- **Cause:** only further writes caused a flush and compactions.
- **Fix:** a server below its reserve keeps one spare of its log, and flushes every 5 s. Once deleted keys take a sixteenth of the reserve, it compacts, one table of the lowest level at a time.
  That alone left the script failing. A compaction that lacks space now fails and is repeated, since its waiting output would hold the space that the flush of the deletions needs.
  That did not suffice either: the reserve of a 448 MiB disk could not hold the flush of what the log had accepted. It is now at least 96 MiB, or a quarter of the disk.
- **Cost:** such a pass can rewrite the whole database. Disks under 1.5 GiB refuse writes earlier.
- **Tests:** `TestLowDiskFreesDeletedKeysWithoutFurtherWrites`, `TestCompactionWithoutSpaceNeitherWaitsNorFailsDatabase`.
