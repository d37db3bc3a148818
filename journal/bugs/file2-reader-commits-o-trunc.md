# file2: `O_TRUNC` is committed alone under `--write-back`

**Found by** a model testing the fixes of the mount's write path. The fix of mnt2 introduced the second cause.

**Symptom.** Another mount read an empty file between a rewrite's `open` and its `close`: in 189 of 300 rewrites beside two local readers, and in all 300 on a mount that may not trace.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| The handle that awaits its `O_TRUNC` was one slot per file, which any other open, write or close cleared. | There is one per thread. |
| Without a trace, `O_TRUNC` was taken for `truncate(2)`, which sends the same SETATTR. | With `default_permissions`, the kernel checks `truncate(2)` by a GETATTR from the same thread, since no attribute is cached. A SETATTR after an OPEN without one is `O_TRUNC`. |
| RELEASE arrives after `close` has returned, and committed the next rewrite's truncate. It showed in 1 of 300 rewrites once the others were fixed. | RELEASE commits only a batch with a change of its own handle. |

The trace now also knows the calls with which i386 programs open a file. No test runs one.

| Rejected, by reasoning | Why |
| --- | --- |
| The query for `security.capability` as the mark | Both calls send it. |
| A LOOKUP as the mark, which needs no `default_permissions` | `truncate("/proc/self/fd/3")` sends none, so mnt2 would be back. |
| `FUSE_ATOMIC_O_TRUNC` | It would cover every caller. But the kernel then [sets its size to 0 without a request](../kernel-inode.md), twice, which the set of possible sizes cannot follow. |

**Still open.** Threads outside the mount's PID namespace all have the ID 0, so one's GETATTR cannot be told from another's. Their `O_TRUNC` is committed at once, because a buffered
`truncate(2)` loses data. They can now open files [only with `--allow-untraced`](known11-untraced-callers.md).

No request tells them apart. On Linux 7.3, `--debug` showed the same requests with the same printed fields for an `open` with `O_TRUNC`, and for an `open` followed by `truncate("/proc/self/fd/N", 0)`: LOOKUP, OPEN without `O_TRUNC`,
two GETXATTR, REMOVEXATTR, and SETATTR with only a size. `default_permissions` adds a GETATTR before the `truncate`, but any earlier `stat` of the file can be that of a caller that has stalled since.

The `O_TRUNC` of an `io_uring` open on root's mount was committed at once too. `io_uring` has no truncate by path, so the trace now takes it for an open (`testRingTruncateIsBuffered`).

**Cost.** Root's `--write-back` mount without `CAP_SYS_PTRACE` now uses `default_permissions`, as every other user's mount does, and pays its GETATTR for each directory of a path.

**Tests.** `testRewriteIsOneGeneration`, `testTruncateOfDescriptorPathAfterOpen`, `TestCloseLeavesTheBatchOfALaterFile`.
