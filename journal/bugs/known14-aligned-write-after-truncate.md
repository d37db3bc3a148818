# An aligned write after a truncate reveals the length (open)

**Found by** the model that wrote [the rule for aligned lengths](../aligned-lengths.md). `TestWriteAfterTruncateHidesAlignedLength` shows it as an expected failure.

## Cause

A client takes a write for an interior one, and its first request names its last block `L`. Another client has truncated the file, so the
write sets the length. The edge block is then `L + 1` if the write ends on a block boundary, and `L` otherwise.

## The attempt

Commit `1a72214` made every write include the block of its end offset, and the next commit reverted it. It closed the leak, and broke two other promises:

- Writes to different blocks conflicted. With 8 clients that each overwrite their own page 25 times, 189 to 192 submissions to the
  file's queue followed from 200 writes, in three runs. There are none without the change (`TestWritesToAdjacentBlocksDoNotConflict`). No writer starved.
- A write filled the first block of the hole after it. `SEEK_HOLE` moved (`TestZeroRangeMatchesModel`), and a restored sparse file stored 5 blocks instead of
  at most 3 (`TestRestoreUndoesRemoval`).

## What a fix needs

All writes that leave the edge in block `E` must name the same blocks, and those with bytes in `E` must name it. So an aligned write must name its
end block, unless no truncate can precede its commit.

| Option | Verdict, by reasoning |
| --- | --- |
| Look up the length before each interior write | One more round trip per write, aligned or not. A truncate can still fall between the lookup and the commit. |
| Take the file's lease before each write | All writes to a file wait for each other, and a failover voids the lease after the blocks were named. |
| A shared lease that excludes only truncates | A new protocol. It would close the race between faults, but not across a failover or a pause. |
| Fail the write | The application repeats it, and the two calls reveal the same. |

A client that has not yet seen a file's length does include the end block, so its first write can conflict with a write to the next page.
