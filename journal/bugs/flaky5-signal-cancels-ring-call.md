# flaky5: a signal canceled a call of io_uring on Linux 6.1

CI found it: `TestUntracedCallsWorkUntilForeignChange/RingConsecutiveWrites` failed after 0.63 s under QEMU. Its output lacked the error, so that it was this bug is an inference. A model repeated that case's start, and got `ECANCELED` after 0.25 to 0.29 s.

- **Cause:** the case was the first on its thread, so the kernel had to create a worker. A pending signal fails that, and after three more attempts the kernel cancels the operation. Go preempts threads with `SIGURG`. It needs no mount: it also happened on tmpfs. The mount's probe of offsets uses the same function, and after such a failure judged the kernel by its version.
- **Fix:** `runRingEntries` blocks its thread's signals until the operations complete. No test changed.
- **Test:** `TestRingCallIsNotCanceledBySignals`. Without the fix it fails on Linux 6.1, and passes on 7.3.

| Canceled writes on Linux 6.1, three guests each | Before | After |
| --- | --- | --- |
| On tmpfs, two for each new thread | 51 of 9,950 | 0 of 9,850 |
| On the mount | 4, with 1 to 2 in each guest | 0, in 774 repeats of the case |
