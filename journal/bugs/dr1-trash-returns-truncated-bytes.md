# dr1: the trash returned truncated bytes after two switches

Found by a model testing the mirror.

- **Symptom:** an entry for a removed hard link restored contents that the other site had truncated.
- **Cause:** an import copies no contents of an unlinked inode, but the standby's own trash record kept the old ones.
- **Fix:** an import that links or unlinks an inode makes its earlier trash records stale, and the round erases them.
- **Cost:** such a round reads the standby's trash of that volume once.
- **Test:** `TestTrashReturnsNoBytesThatOtherSiteHasTruncated`.
