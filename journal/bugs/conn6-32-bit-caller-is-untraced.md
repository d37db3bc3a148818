# conn6: root's mount does not trace 32-bit programs

**Found by** a model testing the clients.

**Symptom.** An i386 program's `write` got `EINTR` after another client's truncate, as on a mount that may not trace.

**Cause.** `/proc/PID/syscall` shows the i386 number of the call, and the mount knew only the native ones.

**Fix.** For a direct read, a write or a truncate, it translates the i386 numbers, offsets and iovecs. `/proc` does not name the table, but no native
call with one of those numbers sends such a request.

**Limits.** 32-bit ARM programs stay untraced, since no machine could test them. Calls with paths stay untraced too, except to [recognize `O_TRUNC`](file2-reader-commits-o-trunc.md).

**Test.** `TestWritesOf32BitProgramAreTraced`. Reads and `ftruncate` use the same table, and have no test of their own.
