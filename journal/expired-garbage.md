# Erasing old garbage without copying its segment

## Problem

An overwritten block must leave the disk within 7 days. The store met that by compacting the block's segment, however little of it was
dead. In `TestExpiredBlocksAreErasedWithoutCopying`, one dead block cost 2,068,132 copied bytes, the whole segment. With small writes spread over
a 26 TB server, nearly every segment has a dead block, so the server would rewrite itself weekly.

## Decision

At the deadline, a segment that is less than a fifth dead has its record headers scanned, and its dead slots go to the erasure queue
that truncates already use. The same test now copies nothing. The fifth is reasoned, not measured: a slot spans two pages, zeroing frees no
space, and a segment with more garbage than the store tolerates would soon be compacted anyway.

| Alternative, not built | Why not |
| --- | --- |
| Queue each block when it is deleted | An index write per overwrite, and most of those blocks are compacted away long before their deadline. |
| Erase during scrub | Scrub walks the index, which has only live blocks, and its period is twice the deadline. |

Two details took thought:

- **An erased segment still has garbage**, so its age would start again at once. Its garbage time now holds 2^62 plus its live bytes at the
  scan. A later deletion breaks that equality, and the value then looks like a time in the future, which already restarts the age. The
  index's format is unchanged, and the first release reads such a value the same way.
- **A scan skips damaged headers without an error.** A dead block behind one would stay forever. So the scanned records must add up to
  the segment's size, or the segment is copied.

Expired segments now also precede the others in a round. `TestClockJumpDoesNotDelayGarbageCollection` took freed space as evidence of
erasure, and now searches the files for the block.

## Not measured

The time and the effect on put latency on a real disk. A segment's earlier dead slots are zeroed again at each deadline, and the scan
is bounded per round but not throttled.
