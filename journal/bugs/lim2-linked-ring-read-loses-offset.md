# lim2: `read` repeated the bytes of a linked `io_uring` read

**Found by** a model testing the fix of [fs10](fs10-ring-with-direct-flag.md) against ext4.

**Symptom.** On some builds of Linux 7.3, a linked read at offset -1 without `O_DIRECT` was served, and left the descriptor's offset unchanged.

**Cause.** The thread runs a linked operation outside `io_uring_enter`, so the request's source counted as unknown, and the first such read is served.

**Fix.** If the process has a ring and the thread's call is readable, an untraced request counts as one of `io_uring`, except in `io_submit`. It gets `ESTALE`.

**Cost.** One more file read in `/proc` for such a request. Other kernels do not distinguish the two sources.

**Test.** `TestRingOffsets/*/LinkedRead`.
