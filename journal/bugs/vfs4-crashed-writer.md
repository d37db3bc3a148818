# vfs4: a writer that crashes was not recognized as killed

**Found by** a model testing the mount.

**Symptom.** With `--write-back`, a writer died of `SIGPIPE`, `SIGQUIT`, `SIGABRT` or `SIGSEGV`, and the commit at its exit failed. The unmount exited with 0.
In an outage, such a process also waits for that commit.

**Cause.** `isProcessKilled` reads the pending signals of the process. A signal to one thread is never among them, and one that can dump core is dequeued before the exit.

**Partial fix.** The fix of [page3](page3-unmount-hides-earlier-loss.md) reports the failure at any exit. The reproduction script passes, and so does `TestEndOfMount/ReportsAbort`.

**Fix of the wait.** An exiting thread's `stat` file in `/proc` has its exit status, which names the signal. With paused storage servers, writers with nine threads now ended at each of the four signals,
those that called `_exit` or `execve` still waited, and all data was stored afterwards. `TestAbortedWriterExitsBeforeItsCommit` tests it.

The flag `PF_SIGNALED` was rejected without trying it: the kernel also signals the other threads of a process that exits normally, and that exit must wait for its commit.

**Limit.** `/proc` hides the status from a mount that may not inspect the process, which then waits as in doc3.
