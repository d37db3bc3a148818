# The kernel's stale size

[Tracking the kernel's inode](kernel-inode.md) has since replaced the check for zeros and the time windows.

## Problem

[The first POSIX fixes](posix.md) left two ways to lose another mount's acknowledged data, whenever the mount could not read its caller's system
call. That is every caller of a non-root mount under Yama, and all asynchronous I/O.

- `RWF_APPEND` arrives as a plain write at the kernel's size of the inode.
- After a failed asynchronous write, `fuse_direct_IO` truncates to that size.

The kernel source read for this entry is Linux 6.12. The tests ran on 7.3.

## Writes

`fuse_write_flags` forwards the descriptor's flags and adds only `O_DSYNC` and `O_SYNC`. No request precedes the choice of the offset, and
the kernel refuses the error codes that would restart a call. So the first request cannot be told from a `pwrite`.

| Option | Verdict |
| --- | --- |
| Keep the kernel's size at a huge sentinel, and answer `stat` with replies that the kernel does not store (reasoned) | Every append would be recognizable. But `SEEK_END`, the offset after `O_APPEND` and `execve` read the stored size. |
| Keep it one byte past each write (reasoned) | It helps sequential writers only after their first write, and costs a notification per write. |
| A short write, to see where the rest goes (reasoned) | It tears the record. |
| Fail every write at a stale size (reasoned) | Exact, but two mounts that fill separate regions and a log under `copytruncate` would get errors, and stdio does not retry. |
| **Fail it only if it would replace data** | Nothing is lost, and those programs see no error. `RWF_APPEND` into a hole or past a truncate is still misplaced. |

The write is committed on the condition that the file is not longer than its offset, which costs nothing when it holds. Otherwise the mount
raises the kernel's size with `FUSE_NOTIFY_STORE`, the only notification that changes it, and answers `EINTR`, which most runtimes
retry. Only an append comes back at the new size. Without that last inference, a busy log could refuse each retry again.

## Which size does the kernel hold?

The old code kept one number. But the kernel drops a reply's attributes if the inode changed during the request, and applies them some time
after the reply. The mount now keeps every possible value. It discards the older ones only after a reply that no other thread's request came
within a second of. A value too many costs at most one `EINTR`.

## Truncates

| Option | Verdict |
| --- | --- |
| Do not negotiate `FUSE_ASYNC_DIO` | It never was. The rollback does not depend on it. |
| Recognize the rollback by its flags | It lacks `ATTR_MTIME`, but `update_mtime` strips that from `ftruncate` too. The requests are equal. |
| **Recognize `ftruncate` by the request before it** | The VFS reads `security.capability` before each truncate of a program, and the rollback bypasses the VFS. |

So the default is reversed: a truncate to the kernel's size is applied only with evidence that a program asked for it, and no failed `WRITE`
has to be seen. The first version missed that `open` with `O_TRUNC` also reads the attribute, with no truncate after it.

Tracing stays, because it spares root's mounts the `EINTR` and the misplaced cases.

## Other results of reading the kernel

| Finding | Result |
| --- | --- |
| `SEEK_END` reads the kernel's size after a `GETATTR`, whose reply is dropped if an older one was applied meanwhile | It missed acknowledged appends when other threads called `stat`. The handler now raises the size itself. Nothing can lower it. |
| `open` with `O_TRUNC` sets the size to 0 a second time, after waiting for the inode's lock | The first version of the set of sizes missed that, so a concurrent `O_APPEND` could be refused as `RWF_NOAPPEND`. |
| `copy_file_range` is cut to the kernel's size before the request | The handler reads one more byte, and raises the size if there is one. A copy that starts at the stale size still sends nothing. |
| A reader of a locked file trusted its clock to notice a lost session | It now asks the shard whenever it meets another client's generation. Asking after every read (reasoned) would double SQLite's round trips. |
| Linux 6.12.124 bypasses the page cache for `sendfile` on a file opened for direct I/O | Expecting the same of 7.3 was wrong: there `sendfile` returned 0 at the stale size. It stays a limit. |

On two non-root mounts with callers that could not be traced, four SQLite writers committed all 160 rows in each of the modes `DELETE` and
`TRUNCATE`. An `io_uring` write with `RWF_APPEND` got `EINTR` and then appended, and one with a null buffer cut nothing.

## A write that ends after a truncate

On two CPUs, a plain `O_APPEND` from an untraceable caller got `EOPNOTSUPP`: in 13 of 224 runs of the race test with `--write-back`, and 1 of 224
without. A trace showed the mount answering a write that ended at 101, then an open with `O_TRUNC`, and then an append arriving at offset 101.
The writer's thread had raised the kernel's size after the opener's had set it to 0. The tracker assumed that replies take effect in their order.

The ends of writes that race a report of a smaller size are now kept apart, and excuse only an `O_APPEND`. With that, 640 runs passed. Adding them to
the possible sizes would also catch an `RWF_APPEND` in this race, but by reading, ordinary overwrites after a truncate could then get `EINTR`.
