# trial5: a read waits for another thread's page fault

**Found by** a model testing recent fixes. Only the duration of its read survived, 13.5 s. Reading the fix of [page1](page1-setattr-lowers-size.md), which made a read raise the kernel's size, gave two causes.

## A blocked fault

**Symptom.** A mount owned a file's mapped pages, appended, and was paused. On another mount a page fault waited for its session to end. A `pread` of the new bytes there took 14.0 s, and under 0.1 s before that fix.

**Cause.** A raise first drops the cached pages, and so waits for those that the fault has locked.

**Fix.** If a read's raise has not ended after 250 ms and no cached page has contents, the mount sends the size without that drop. The kernel sets the size before it locks a page,
so the read returns once a probe shows it. That `pread` now takes 0.3 s, and a store into the new bytes is kept.

**Rejected, reasoned only.** A plain timeout would bring back the lost store of page1.

**Limit.** Each such read leaves two threads blocked until the fault ends, so reads wait again after 128 of them. A read still waits for the writeback of dirty pages, and `stat` for the fault.

**Test.** `TestReadDoesNotWaitForBlockedFault`.

## A truncate

The raise can take the inode's lock, so reads began to cause [fuse4-stall](fuse4-fault-deadlocks-with-truncate.md#fuse4-stall-open). With stores, truncates, reads and another mount's appends,
the slowest call took 0.6 s before the fix of page1, 7.3 s after it, and 1.1 s now, in one run of 25 s each.
