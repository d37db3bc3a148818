# trace7: a committed `O_DSYNC` write can return `ENOLCK` (open)

**Found by** a model testing the core, once, on a paused `--write-back` mount that had lost its lock. Another client read the bytes of the failed write.

**Probable cause.** The mount serves such a write by `File.Apply` and `File.Sync`. `Sync` returns the failure of any batch of the file, even one after that of the write.
The simulator shows that sequence. By reading, `copy_file_range` to a synchronous descriptor has it too.

**No fix was attempted.** `Sync` cannot simply be omitted, because it also detects
commits that a recovery has lost. A fix must return the outcome of the batch that has the write.

**Test.** `TestCommittedSynchronousWriteGetsNoLaterLockError`, an expected failure. It makes the mount's two calls without a mount.
