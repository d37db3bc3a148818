# flaky2: a test of the mount deadlocked

**Found** in one CI run, in `TestUntracedWriteDoesNotMixWithOverwrite/OrderedWrites`. A thread of the mount waited in `chown` for the inode's lock, and the test's second write waited behind it.
27 other tests then failed, because their child processes hung in the flush of a descriptor on the stopped mount.

**Cause.** The test was wrong. It filled the file through the mount under test, with one untraced write of 300 bytes. Such a request can be a part of a larger call, so it counts as a call in progress
until its thread writes again or its `RELEASE` arrives. That is asynchronous, and a child process of a parallel test can delay it. The blocked call then overlapped that write from another thread,
and started a [barrier](known3-ordered-writes-within-a-call.md), which is the `chown`. The test resumes the blocked call only after a second write, which was queued behind the barrier.

A model reproduced it at the first try, with the same wait channels, by keeping the first descriptor open and its thread locked.

**Users** see a write wait for another write to the same file that is blocked in a page fault. ext4 does that for every write without `O_DIRECT`. The wait ends with the fault, so the mount is unchanged.

**Fix.** The other mount fills the file, also in `testOverwriteEndsBlockedCall`, which had the same race. The assertions are unchanged, and `OrderedWrites` still fails without the rule that it tests.
The test is no longer parallel, so no child process has its descriptors. A first change had only resumed the stopped mount after a minute, and is removed.

**Cost.** The package's long tests take up to 14 s longer.
