# seg4: an unreadable sector in the replayed log prevented every start

Found by a model testing durability on real disks.

- **Symptom:** after a kill, or in an index rebuild, one bad sector made all blocks of the drive unreachable.
- **Cause:** the scan skipped invalid bytes, but returned `EIO`.
- **Fix:** the scan reads around such pages, and never truncates across one. A range in which they hide records keeps its segment, and is read again. Many such pages fail the drive untouched.
  [The design](../unreadable-pages.md).
- **Cost:** a segment with such a range is not compacted for up to `max_garbage_age`.
- **Tests:** `TestStartGoesOnAfterBadSectorAndRegainsItsBlocks`, `TestStartOnUnreadableDriveFailsAndChangesNothing`, `TestSegmentWithLastingGapIsRemovedAtMaxGarbageAge`, `TestTransientBadSectorsLoseNoBlock`.
