# seg1: the erasure of a damaged block stopped its server

Found by a model testing durability on real disks.

- **Symptom:** one unreadable sector made a storage server exit every 10 s, or give up a whole drive. `EBADMSG` and `EUCLEAN` from one inode stopped it too.
- **Cause:** a write of a part of a page first reads that page. The erasure of the replaced block got `EIO`, which failed the store, and its queue is durable.
- **Fix:** a part that can be neither written nor read stays queued, and its segment is compacted and unlinked. [The design](../unreadable-pages.md).
- **Cost:** one compaction of a segment for each bad sector.
- **Tests:** `TestReplacingBlocksOfBadSectorRemovesItsSegment`, `TestErasureKeepsNeighborInUnreadablePageAndFinishesLater`, `TestCorruptInodeDamagesOnlyItsSegment`.
