# Tracking the kernel's inode

## Problem

[The first tracker](stale-kernel-size.md) of the kernel's size assumed that a thread applies a reply within a second, and corrected the size
only for `SEEK_END` and refused writes. The kernel uses it for more, and these tests failed on the first release:

| Input | Result |
| --- | --- |
| Another mount extends a file; `fstat` runs during a local `ftruncate` or `fallocate` | The size from before both |
| Another mount extends a file; lock it, store into the new bytes of an old mapping, `msync` | The store is lost |
| `sendfile` of a file with busy writers | Too short, or zeros |
| `SEEK_END` after another mount's truncate, beside `fstat` | The old size |
| `RWF_APPEND` from an untraceable caller, after a truncate or a record that starts with zeros | A gap, or a lost record |
| Three untraceable threads call `ftruncate` | `EIO`: one slot held the evidence for all three |

## What the kernel does

I read `fs/fuse/file.c`, `inode.c` and `notify.c` of recent kernels, but not of the tested 7.3. So a daemon of 20 lines, which holds back
single replies, checked the reading there. The kernel's size starts at 1,000, and `statx` with `AT_STATX_DONT_SYNC` reads it.

| During a `GETATTR` whose reply says 2,000 | `stat` returns | Kernel's size |
| --- | --- | --- |
| Nothing, or a write that is still in progress | 2,000 | 2,000 |
| A write ends, or the daemon invalidates the attributes | 2,000 | 1,000 |
| A shrinking truncate is in progress | 2,000 | 1,000 |
| An extending truncate or `fallocate` is in progress | **1,000** | 1,000 |

With a reply of 500, `stat` always returned 500. The last row is not in the source that I read. So `stat` needs only a size that is
large enough. And an invalidation is a fence: after it, every earlier reply has been applied or never will be.

## Options

| Option | Verdict |
| --- | --- |
| Hold `GETATTR` replies until a truncate ends (reasoned) | The kernel starts to drop replies before it sends `SETATTR`. |
| Read the size with `statx` at every write (reasoned) | An append chose its offset earlier, and a reply can have changed the size since. The set of possible sizes is needed anyway. |
| Keep a descriptor per inode for `statx` and `SEEK_END` (reasoned) | It makes `umount` fail, and `SEEK_END` takes the lock that the caller holds. |
| **Track the set by the kernel's ordering rules, and correct the size before the reply** | Whether the kernel drops a reply then changes no result. |

`kernelInode` uses a logical clock. A value leaves its set only after a fence, a later holder of the inode's lock, a later request of the
same thread, or a probe. `FUSE_ATOMIC_O_TRUNC` is now off: with it, the kernel sets the size to 0 at some time after `OPEN`, which no
request reveals.

**Raising** uses `FUSE_NOTIFY_STORE` with an unreadable byte. The kernel sets the size and then fails the copy, so no page changes.

**Lowering** needs a reply, so the mount sends itself a request: a lookup of the inode under an unlisted directory. That directory stays
cached, because a lookup in the root would wait for its lock. At an `open` or a lock, `chown(-1, -1)` on that path sets the size under the
inode's lock. Only a file whose size may have fallen, or whose mode has changed, is probed.

**An ambiguous write** is committed only if its offset is the file's size. Otherwise the kernel's size is moved and the write gets `EINTR`.
The earlier entry rejected that for the sake of stdio. But a misplaced record is silent, and an error is not.

## What failed

Five stress cases, on each of a default, an untraceable and a write-back mount, copy a file with `sendfile` while other processes append,
truncate, `stat` and `chmod`. The 32 cores had a load average of 40-80.

| Version | Copies with zeros | Cause that was left |
| --- | --- | --- |
| First release | 321 of 2,912 | |
| Raise before each reply, lower at a short read | 16 of 2,290 | The failed copy leaves an empty page, which `sendfile` fills and then uses without a second lookup (by reading). |
| Drop that page; repeat a write's invalidation after a concurrent read | 16 of 3,651 | An append in progress restores the size from before a truncate. |
| Reset the size under the lock at `open` | 12 of 4,804 | All with `chmod`, whose reply always sets the size and zeroes the rest of the last page. |
| Raise before that reply too | 1 of 5,014, and 1 of 4,634 | Both had truncates during the copy. That case alone gave 7 of 5,994, and a longest call of 5.9 s. |

- A raise makes the kernel drop the reply that follows it, and with it a new mode. A file that keeps growing would have kept its old
  permissions. A probe now applies them.
- Counting the end of `fallocate` as applied when its reply was sent brought the old `stat` back in one run.
- A probe discarded the size of a `SETATTR` that was applied just after it. The stress showed that as `EOPNOTSUPP` for `O_APPEND`, which
  makes an untraceable appender a good check of the model.
- A raise can wait for a page whose `READ` waits for that raise to end. The probe now notices that its size has been reached. By reading, a truncate
  can still wait for such a page: the `READ` then fails after 2.5 s, and the kernel repeats it.
- Of two concurrent probes, the older could discard the size that the newer had read. I found that by reading, after a mapping wrote zeros back in
  1 of 14 runs of its race test. With the fix 96 runs passed, which does not prove that this was the cause.

## Cost

Medians in microseconds of three alternating runs on that loaded machine, so only the last row is clearly beyond the noise.

| Call | First release | Now |
| --- | --- | --- |
| Buffered 4 KiB write at the end, which is now traced | 31-38 | 34-36 |
| `flock` and unlock, now with a `stat` | 3,667-4,286 | 4,034-4,437 |
| `open` with `O_TRUNC` | 4,635-5,541 | 4,080-5,306 |
| `fstat` after another mount's append | 1,254-2,094 | 1,142-1,510 |
| `open` after another mount's truncate | 1,578-2,171 | 2,754-4,198 |

## What remains

The minimal daemon logged the requests for each of these, at a kernel's size of 5.

| Call | Requests | Why |
| --- | --- | --- |
| `sendfile`, `copy_file_range` or an asynchronous read at offset 5 | None | Each compares the offset with the inode's size first. A huge size would force a request, but also be the offset after every append. |
| `lseek(SEEK_CUR)` after an append | None | The position is the request's offset plus the reply's count. |
| `RWF_APPEND`, and `pwrite` at 5 | Equal bodies | `fuse_write_flags` sends the descriptor's flags. Hence the `EINTR`. |
| `RWF_NOAPPEND` at 5, and `O_APPEND` | Equal bodies | The same. Telling them apart would cost an `EINTR` for most appends to a shared log. |
| The rollback of an asynchronous write, and `ftruncate(5)` | Equal bodies | No limit remains. Only `ftruncate` follows a query for the size of `security.capability`, but a program's own query defeated that test and cut another mount's data. The mount now claims that the attribute exists, and takes the kernel's `REMOVEXATTR`, under the inode's lock, as the mark. The value must then give `ENODATA`: with `ENOTSUP`, `getxattr` returned the claimed size. |

## Other limits

A minimal daemon that reads `/dev/fuse` directly, with lock forwarding on, logged these on Linux 7.3.

| Call | Observed | Why |
| --- | --- | --- |
| `flock` or `fcntl` lock of a directory | No request | `fuse_dir_operations` has no lock method. |
| `close` of a duplicate, and then the last `close`, with a `flock` | Two `FLUSH` with equal bodies. The last returned in 2 ms, while the reply to `RELEASE` was held for 1 s. | `fuse_file_release` sends that in the background. |
| A load or store on a mapped page that is cached | No request | The processor does it alone. Only an invalidation before each other client's commit could keep it current, and a paused mount cannot send one. A running mount [now does](bugs/known18-stale-mappings.md). |
| `fsync` of two descriptors after one refused writeback | `EIO` for both, and no `FSYNC` | The error belongs to the inode's page cache. |
| `umount` while the root is open with `O_PATH` | `EBUSY` | So a daemon cannot keep a descriptor for probes of a detached mount. A moved one could be found again in `mountinfo`, which is not built. |

## SIGKILL

An invalidation waits, uninterruptibly, for a page that the mount has yet to read or write. That system call keeps the connection open, so a killed mount
never exited. It happened in 1 of 12 random kills, and in 3 of 3 during an unlock with a dirty page and paused storage servers.

| Option | Verdict |
| --- | --- |
| Send notifications from a thread with its own descriptors, as probes do (reasoned) | The `write` itself holds the connection. |
| Send them through a cloned descriptor (reasoned) | The clone keeps the connection too, so a request that was not yet read waits for ever. |
| The kernel's request timeout (reasoned) | It would also end a mount that waits for a lock or for the cluster. |
| **A child that writes to the connection's `abort` file** | The mount exited in 5 of 5. |

The child needs the parent-death signal, since the blocked thread keeps a pipe open as well. It was a shell until it
also had to [evict pages](bugs/known18-stale-mappings.md#a-mount-that-does-not-run). A kill by the program's name still misses it.

## `sendfile` and `splice`

Unless the kernel uses `copy_splice_read` for direct I/O, `filemap_splice_read` takes cached pages, then reads the size, and puts references
to the pages into a pipe. It holds no lock, and no request shows when the pipe is emptied. So a raise between its two steps exposes the zeros
that fill the last page, and a truncate zeroes a page in the pipe. The second needs no race: splice 13 bytes, truncate to 3, and the pipe has
10 zeros. The local ext file system gave the same result.

| Option | Verdict |
| --- | --- |
| Hold the size while a splice is in progress (reasoned) | Its end is invisible, and a local append or truncate always sets the size. |
| Refuse only files that have changed (reasoned) | The first change still races. |
| Refuse only the last page (reasoned) | Programs fall back only if nothing has been copied. |
| Recognize a page fault by its extra retry (reasoned) | The count depends on the page's state, and a repeated `sendfile` looks the same. |
| **Refuse the `READ` with `EINVAL`, unless its process maps the file** | It also keeps `posix_fadvise` from filling the cache. Programs without a fallback break. |

`/proc/PID/maps` needs less than tracing: a mount without `CAP_SYS_PTRACE` could read it. Under appends and truncates from two mounts, it
refused 685 of 685 calls and a default mount 773 of 773, within 35 ms. The copies then made with `read` had no zeros.

The minimal daemon shows why two cases stay:

| Case | Observed |
| --- | --- |
| The caller cannot be identified | The `READ` bodies of a splice and of a page fault are equal in all 40 bytes, and `mmap` sends no request. |
| A mapping has read the page | `splice` sends no request. |

So a daemon can refuse those splices only by refusing mappings, and with them running binaries. For these cases the mount drops the pages
before it lowers the size, which keeps a page in a pipe intact. A local truncate cannot wait for that, because the kernel suspends writeback
during it, but [the request before it can](bugs/known18-stale-mappings.md). From outside the mount's PID namespace, 0 of 607 copies had zeros, which is too few to show a gain over 7 of 5,994.
