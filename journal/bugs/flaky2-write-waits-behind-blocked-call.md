# flaky2: a test of the mount deadlocked

**Found** in one CI run, in `TestUntracedWriteDoesNotMixWithOverwrite/OrderedWrites`.

**Cause,** from the threads' wait channels. The test blocks a write on a page of a stopped mount, and resumes that only after a second write. A thread of the first mount waited in `chown` for the inode's lock, and the second write
waited too, presumably behind it. That mount had idle readers. Other tests' child processes then hung in the flush of a descriptor on the stopped mount.

**Change.** `startBlockedCall` resumes the stopped mount after a minute. A write can still wait behind another thread's blocked call in this way.
