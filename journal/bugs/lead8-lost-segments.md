# lead8 and stor6: lost and short segment files went unnoticed

**Found by** a model testing the storage servers (stor6) and one following leads (lead8). After a restart on truncated segment files, `status` was healthy while the
server had none of its 5 MB. A segment file that disappeared while the server ran came back as zeros, with the same effect.

**Cause.** A start looked only for absent files. An erasure opened its segment with `O_CREAT`, and wrote past the end of a short one.

**Fix.** A start flags the blocks that end past their file's size. For an unsealed segment, whose name has no size, the checkpoint's position shows the loss. An erasure
neither creates nor extends a file, and flags the missing blocks in the same way. Removing a segment whose file is gone no longer stops the store.

**Cost.** One scan of the index for each start or round of erasure that meets such a file.

**Tests.** `TestTruncatedSegmentIsDamagedUntilItsFileReturns`, `TestTruncatedActiveSegmentIsDamaged`, `TestErasureDoesNotRecreateLostSegment`.
