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

## Counting reads

A program that reads 4,096 bytes at a time until it gets none makes two reads in the edge block, a short one and an empty one. With an aligned length it
makes one. `TestMountRequestsHideLengthWithinEdgeBlock` showed that through a mount, also with buffers of 1 MiB, and found no other difference in its 11 kinds of call.

| Option | Verdict |
| --- | --- |
| Answer the empty read from the short one | Reasoned: it would miss an append between the two. |
| Repeat an empty read at once, unless a short one preceded it | Reasoned: a program that stops at the first short read would then make more reads if the length is aligned. So would a large read that the kernel splits. |
| **When a file is closed after exactly one short or empty read, make another** | Built. Only then is it known that the program makes none. |

The extra read runs in the background. Programs that read until they get nothing pay for it only at aligned lengths, and those that read exactly the length never.

## What remains

- A client that takes a write for interior, while another client has cut the file below it, reveals whether that write ends on a block
  boundary, which is then the length. No later step can hide it: the first attempt names a last block, and the final block count exceeds that index by 2 if the
  end is aligned, and by 1 otherwise. So the first attempt must change, before anything shows the race. Either every aligned write includes its end block, which doubles
  the bytes of a page write, or every interior write first asks for the length, which adds a round trip and only narrows the race. The first was [built and reverted](bugs/known14-aligned-write-after-truncate.md).
- The time of the extra read shows, if a program keeps the file open. A buffer below 4,096 bytes reveals the length to within its size, because each read is a request,
  [unless the client has a read lease](bugs/known15-reads-reveal-the-length.md).
- The mount's test maps no file.
