# A mount that is killed with its watchdog stays blocked (known38, open)

**Found by** the project's own list of limits.

**Cause.** A notification waits uninterruptibly for a page, and its `write` keeps the connection open ([kernel-inode.md](../kernel-inode.md#sigkill)). Only another process can then abort it.

**Attempt.** An `open` drops a file's pages too, and a probe's thread does not hold the connection. Commit dd479dd invalidates whole files that way, and the killed mount exited in 3 of 3 runs.

**Why it was reverted.** That is only the case which the test shows. An eviction must skip the pages of waiting `READ`s, so it invalidates ranges, which an `open` cannot do. Raising the
kernel's size without the inode's lock takes a notification too. Both wait for pages in the same way. And no probe reaches a covered mount, where an unlock would then have skipped the writeback.

**The watchdog that evicts pages** changes nothing here (reasoned). If it sent every notification, its own blocked `write` would hold the connection after both are killed.

**Test.** `TestMountThatIsKilledWithItsWatchdogExits`, marked as a known bug.
