# trace7: a committed `O_DSYNC` write can return `ENOLCK`

**Found by** a model testing the core, on a paused `--write-back` mount that had lost its lock. Another client read the bytes of the failed write.

**Cause.** The mount served such a write by `File.Apply` and `File.Sync`. `Sync` returns the failure of any batch of the file, even one after that of the write.
`copy_file_range` to a synchronous descriptor made the same calls.

**Fix.** Within `WithImmediateCommit`, every path of a write commits it and the earlier buffered changes before it returns. `Sync` was needed only to detect
commits that a recovery has lost, so `File.CheckCommitted` now makes that check alone. The next write, `fsync` or `close` reports the later batch. There is no cost.

**On real processes.** Twelve programs each locked a file and made synchronous and buffered writes from two threads, and their mount was paused until another had the locks.
All got `ENOLCK`. In one run each, 6 of the failed writes were visible before the fix, and none after it.

**Test.** `TestCommittedSynchronousWriteGetsNoLaterLockError`. It makes the mount's two calls without a mount.
