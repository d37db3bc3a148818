# known30: one hung drive makes its storage server count as down (open)

**Found** in an earlier round as a limit of the design. `TestHungDriveLeavesItsServerUp` shows it, and is expected to fail.

**Symptom.** A put that waits 5 s on one of several drives marks the whole server as down. Calls succeed on the other two copies, but all of the server's groups lose one, and are copied elsewhere after the eviction delay.

**Cause.** The stall detector counts the puts of the server, and `drive.Set` detaches only a store that returns an error.

**Considered, not built.** Failing the store of the late put would pass the test, which hangs only the log's syncs. By the code it would be worse than the bug on a drive that hangs entirely:

- Reads, changes and checkpoints run in their callers' goroutines, and cannot be canceled. Those would keep the server's read budget, `feedLock` and `moveLock`, and a blocked put keeps its connection's reader.
  The server would then count as up, and never be evicted, while it neither erases truncated blocks nor repairs.
- A failed drive stays unused until a restart. One pause of 5 s in shared hardware would take drives of several servers out at once, with all copies of some blocks.

A fix needs calls that can abandon a store, with buffers of their own on the paths of puts and gets, and must reopen the store only after its last abandoned write has returned.
