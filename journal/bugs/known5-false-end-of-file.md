# known5: copies reported a false end of file (open)

**Found by** a model that ran the documented limits as scripts.

**Symptom.** A descriptor had read a log to its end, and another mount appended. `copy_file_range` and `sendfile` then returned 0, until some `stat` on that mount.

**Cause.** `generic_copy_file_checks` cuts the count to the kernel's size, and `vfs_copy_file_range` returns 0 for an empty one before it calls the file system.
`filemap_splice_read` and `fuse_direct_IO` compare the offset with that size first (read in Linux 6.12.124). So the size must already be large enough when the append is acknowledged.

## Options

| Option | Verdict |
| --- | --- |
| A lease for each readable descriptor, and a raise at its recall (reasoned) | A Raft commit per `open`, and a recall per follower and poll on a shared log. A lease that is requested at the end of the file would also show servers when a reader got there. |
| A lease only for descriptors that have copied (reasoned) | A first call at the end is invisible, and that is the script's case. |
| `fanotify` permission events (by reading) | `copy_file_range` has cut the count by then. |
| A size that is always too large (reasoned) | It would be the offset of each append, and each mapping and `SEEK_END` would have to lower it. |
| **A size that is too large while a read-only descriptor is at the end** | It needs no server, so it also holds while the mount is stopped or cut off. |

## The attempt

The commit "Pad the kernel's size for descriptors at the end of a file" has it, and the next one reverts it.

The mount pads the kernel's size by 4 GiB before it answers a read or copy that reaches the end. Each later call then sends a request. A size that is too large
is a state that the mount already handled, after another client's truncate.

| Problem | Solution |
| --- | --- |
| `FIONREAD` subtracts the position from the kernel's size. | It returns 32 bits, so the padding is a multiple of 4 GiB. |
| `stat` shows the size in its reply, and the kernel would adopt that. | That reply is dropped. A reply to `LOOKUP` has the padded size, so the mode and link count still arrive. |
| An append takes its offset from the size, and `SEEK_END` returns it. | An open for writing, or the seek, first removes the padding. It returns after a probe has held the inode's lock, so no earlier call can see it. |
| A caller's thread that lowers the size makes later stores of zero ambiguous. | A probe removes the padding. |
| Every `cat` would pay for that probe at the file's next lookup. | The padding waits 100 ms, unless the file has changed within a minute, and not through this mount. |
| `cp` of a busy log had ended at the stale size, and now never would. | After 8 calls in a row that chase the end, the mount holds a read lease until the next call, or for 20 ms. That call finds the true end. |

## Wrong guesses

- The first version dropped every reply. By reading, the kernel would have kept an old execute bit and link count.
- A descriptor that reached the end of a file that was already padded did not count, so the padding ended with the first one.
- The refusal of outpaced copies took the padding for growth, and gave `EINVAL`.
- After another client's `chmod`, keeping the padding needed a probe, so `fstat` failed on a covered mount. A new mode now suspends it.

## Tests

The script of known5 and seven new cases passed, as did fsx in four modes.
On real processes, 827 calls of `sendfile` that removed a padding during appends returned no zeros, and 1,456 seeks, appends, truncates and `chmod` calls beside a follower gave exact sizes.

## Cost

Medians in milliseconds, in three alternating runs of a local cluster without read leases, on 32 virtual cores at a load average of 70-95. Only the second row is clearly beyond the noise.

| Job | Before | With the fix |
| --- | --- | --- |
| Read a new file of 1,000 bytes from another mount | 8.7-9.3 | 9.1-10.5 |
| Read it again within the minute | 8.8-9.4 | 11.1-12.6 |
| Read an old file again | 8.5-9.6 | 7.9-8.9 |
| Append to a log that another mount follows | 4.1-4.3 | 4.1-5.2 |
| The follower's `fstat` and `read` | 3.6-3.8 | 3.5-4.1 |

An idle mount does not prune the inode of a file that it has probed.

While a file is padded, `statx` with `AT_STATX_DONT_SYNC` shows the padded size. So does a driver that reads the inode's size itself; the loop device of Linux 7.3 does not.
On a mount that no path leads to, the padding cannot be removed by a probe, so `SEEK_END` and mappings can fail as after a truncate.

## Why it was undone

A model testing the commit found seven regressions, each on files that had merely been read to their end:

| ID | Regression |
| --- | --- |
| pad7 | An `open` with `O_CREAT` that raced a rename kept the padded size. With `--write-back`, an append of 1 byte then committed a file of 4 GiB. |
| pad3 | `link` of an existing file got `ENOENT` in 23 of 220 calls. The dropped replies also carry the link count. |
| pad2 | On a detached mount, a program that had been read got `SIGSEGV`, and an append's offset was 4 GiB too large. |
| pad5 | A 32-bit `open` got `EOVERFLOW`, and `truncate` ignored `RLIMIT_FSIZE`. |
| pad1 | `cat f; mv f g` blocked the root directory for 20 s once the kernel had dropped its cached names. |
| pad8 | A `truncate` that raced an open for writing stalled the file for up to 8 s. |
| pad4 | A copy of a busy log that paused 25 ms between calls never ended. |

The kernel uses its size in more places than a daemon can intercept. These wrong answers in plain use are worse than an end of file that is out of date.
`TestCallsThatSendNoRequest` shows known5 as an expected failure.

## What the attempt left

| Case | Why |
| --- | --- |
| The mount has the file open for writing | Its appends need the exact size, and choose their offset before any request. |
| The kernel has cached a page of the file, for a mapping or for an earlier `sendfile` | `sendfile` takes a page and then reads the size, without a lock. A padding in between would return the zeros that fill the last page, even of a file that never changes. |
| The 100 ms after a `SEEK_END`, a change of attributes, a local writer's `close`, or the first arrival at the end of an old file | See above. |
| An offset at the end that was set by `SEEK_SET` or passed as an argument | No request shows it. |

Only the lease for each readable descriptor could cover these.

## No request can be refused instead

In Linux 6.12.124, these paths compare the offset with the kernel's size and return 0 before any request: `fs/read_write.c:1555-1557` and `:1606` for `copy_file_range`, `mm/filemap.c:2934` for `sendfile`,
and `fs/fuse/file.c:3081` for asynchronous reads. So a fix must raise that size before the other client's append returns. That is either the padding above, or a wait of each append for every mount with a readable descriptor.
The wait must end for a stopped mount, whose callers then get the same wrong answer, because they need no reply from it.

## An attempt with `fanotify`

A model built a listener for `FAN_ACCESS_PERM` on the source, which refreshed the kernel's size before it answered. One run on Linux 7.3, after another mount's append:

| Listener | `copy_file_range` | `sendfile` | `pread` |
| --- | --- | --- | --- |
| None | 0 | 0 | 1.1 ms |
| It allows the call | 0, because the count is already cut | It reaches the mount | 3.2 ms |
| It denies the call if the size was stale | `EPERM` | `EPERM` | 2.1 ms |

So a refusal is possible, but only with `CAP_SYS_ADMIN`, which the unit lacks. It was not kept. Each plain `read` raises the event too, and the event does not name the call. It also opens the file again, which would end the buffering of `--write-back`.
