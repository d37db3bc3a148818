# fs10: every untraced call was refused on some builds of Linux 7.3

**Found by** a model testing the mount with fio, `qemu-io` and MariaDB.

**Symptom.** With one client, fio's `io_uring` engine got `ESTALE`. So did plain calls of a process that the mount cannot trace. Seven of the mount's tests
failed, and one timed out with its mount stopped, after which the test process could not exit.

**Cause.** On those builds `io_uring` never advances a descriptor's offset on a FUSE file. The mount refused every untraced request there, whatever had sent it.

**Fix.** `ring_offsets_linux.go` refuses only a request whose offset that defect can have made wrong.

| Request | Result | Why |
| --- | --- | --- |
| With `O_DIRECT` | Served until a short count, as on Linux 6.1 | ext4 loses the offset too, so programs pass explicit ones. That was wrong for [extensions](lim1-direct-ring-extension-overwritten.md). |
| An append through a write-only descriptor | Served | Its offset is the kernel's size. |
| A write by a thread that is no worker of `io_uring` | Served | `io_write` passes each write without `O_DIRECT` to a worker, and `PF_IO_WORKER` is public. |
| A read by a process whose mappings show no ring | Served | |
| A read by a process with a ring or unreadable mappings, in an unknown call | Served in ascending order | The defect repeats the start of an earlier call. |
| Other calls of `io_uring` | Refused | Offset -1 sends the same request as an explicit offset, and even the first call leaves the descriptor's offset wrong. |

Two other options were reasoned and not built. Comparing the offset with `fdinfo` misses registered files, and still refuses offset 0, which nearly every program uses.
Answering `POLL` would reveal each read of `io_uring`, but would make the poller of every Go program wait for the mount.

An untraceable process that mixes a ring's read at offset -1 with `write` or `lseek` still sees the kernel's defect.

A child of the test process now continues and ends all mounts once that process starts to exit.

**Cost.** On those builds, an untraced request reads two or three more files in `/proc`.

**Test.** `TestRingOffsets`, `TestUntracedCallsWorkUntilForeignChange`, `TestSuspectOffsetsRefuseUntracedRequests` and `TestCrashedTestLeavesNoMountStopped`.
