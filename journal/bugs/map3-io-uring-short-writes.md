# map3: fio fails with io_uring and large blocks

**Found by** a model testing the mount. It is a regression of 1ee2416, a failed attempt to fix [known3](known11-untraced-callers.md) for `io_uring`.

**Symptom.** With one client and no fault, 5 of 8 `fio` jobs with blocks of 1 MiB or more failed: two their verification, two with `EINTR` for a write, and one with `EINTR` for a read.

**Cause.** The mount ended each large untraced write with a short count, and `fio` does not continue one at or beyond the file size that it knows. A new call that starts where
the last one ended looks like a later part, so it got `EINTR` if another thread had written in between.

**Fix.** The mount ends no asynchronous write. It checks an asynchronous read only if it has had no write of the file since the previous request, so a mount that only reads is still protected from other clients.

**Cost.** These calls are again not atomic. A write cannot be both whole and atomic: no request is marked as the last, so each must be committed before its reply.

**Tests.** `testRingCallsBetweenLocalWrites` and `testEachWriteIsOneRequestOrJoined`. The cases `RingLargeOverwrite` and `RingReadDuringLocalOverwrite` are expected to fail.
