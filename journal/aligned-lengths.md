# Hiding a length that is a multiple of the block size

## Problem

A file of 8,192 bytes and one of 8,193 both have three blocks. But a write of the first touched blocks 0 and 1, and one of the second
blocks 0 to 2. A commit whose read set ends before its edge block therefore gave the exact length. Lookups did the same: a read of 4,096
bytes at the end of the file named one block if the length was aligned, and two otherwise.

The existing property test could not see this. It compared calls that touch the same blocks, and these calls do not. The invariant was
met, and the promise behind it was not. `TestRequestsHideLengthWithinEdgeBlock` compares files with the same block count instead. It
also found a third case: a WebDAV download made one more read unless the edge block was empty.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Every range includes the block of its end offset | An aligned 4 KiB page write would read and write two blocks, and neighboring pages would conflict. |
| Decide at each attempt, from the current length | The first lookup precedes that length. Two attempts that differ also reveal the alignment. |
| Decide once, from the length that the client saw last | Chosen. Interior calls cost nothing, and a call at the end costs at most one block. |

A read that reaches the edge asks for a fixed number of blocks, which the shard clips. With its true range, a read of 1,000 bytes at the
end of the file would show whether the edge block has more than 3,096.

## What remains

- A client that takes a write for interior, while another client has cut the file below it, reveals whether that write ends on a block
  boundary, which is then the length. Only the first option hides that.
- Servers count calls. A program that reads 4,096 bytes at a time until it gets none makes one call fewer if the length is aligned. A dummy
  read cannot fix that: it would be one too many for a program that reads exactly the length and then checks for the end.
