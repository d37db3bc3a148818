# chaos2: `sendfile` of one file hangs on every mount

**Found by** `blindfs chaos lasting`, once in 48,000 calls of `sendfile`. Nine clients of three mounts had a file open with `O_RDWR`, while a fourth mount extended it past one page
and truncated it. None returned from `open` and `sendfile` in 190 s, although all faults ended after 12 s. No mount logged anything.

**Cause.** The [owner](known33-shared-memory.md) of a file invalidates its pages before it releases its lock. If the last `O_RDWR` handle closes meanwhile and the file is opened again, the
next `READ` belongs to a new ownership, which waits for that lock. The old ownership's invalidation waits for the page that this `READ` has locked. An ownership admits the `READ`s that block it, but
only its own. Page faults could deadlock in the same way.

The run left no stacks, so that it met this deadlock is an inference. Its history fits: the three clients of the last owner closed and reopened the file within 20 ms, while two mounts waited.

**Fix.** Once the last such handle has closed, the owner no longer waits for its invalidations. No writable mapping is left then, and an ownership that ended before a request never dropped its pages either.

**Cost.** One goroutine per handover.

**Test.** `TestOwnerYieldsFileThatIsReopenedMeanwhile` caches 2,048 pages with a `READ` each, so that the invalidations outlast a close and an open. It hung in four of four runs without the fix.
When a load of `chaos` hangs, the front ends write their stacks to their logs.

**Wrong guesses.** The truncates, the network faults and `--leases off` play no part. Loads of the same calls gave no hang in 230 s, nor in 109,000 copies with pauses of the writer. Reading found no cycle in
the wait for the first `READ`, in `excludeLastPage`, in the release of the owner's lock, or in the renewal of a pin.
