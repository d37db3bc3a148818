# Holes, and wrong results that the kernel or FUSE causes

## Every failed read was an end of file

The first test of a damaged block through a mount expected `EIO` and got `EOF`. The mount's log showed the right error. go-fuse replaces
the status of a reply that carries a read result, and the handler returned an empty result with its error. So `cp` of a damaged file
would have made a short copy and exited with 0. pjdfstest, fio and the mount's own tests had all passed, since none makes a read fail. The
handler now returns a result only on success.

## Requests that come from a stale size

The kernel keeps one size per inode, and FUSE has no way to refresh it inside a call. Probes with two mounts found two cases that
destroy data:

| Call on A, after B has appended | Result |
| --- | --- |
| `pwritev2` with `RWF_APPEND` | An ordinary write at the stale size, over B's data |
| An `io_submit` write that fails and would have extended the file | The kernel truncates to the stale size: 4,102 bytes became 0 |

The second was found by reading `fuse_direct_IO`. In both cases the request is the same as that of `pwrite` or `ftruncate`.

| Option | Verdict |
| --- | --- |
| State them as limits | They lose data under the default options. |
| Push each new size to the kernel (reasoned) | It narrows the window but leaves it open, unless every append waits for all other mounts. |
| Treat a write at the stale size as an append (reasoned) | It breaks `pwrite`, and a log that is written without `O_APPEND` and rotated with `copytruncate`. |
| **Read the caller's system call from `/proc`** | Exact, but it needs the right to trace the caller. |

Median time of a 100-byte write, alternating, three runs, at a load average of 100:

| Mount | Without the check | With it |
| --- | --- | --- |
| Default | 2,840, 2,976, 2,345 us | 2,690, 2,626, 2,618 us |
| `--write-back` | 21, 20, 32 us | 33, 123, 112 us |

It is lost in the noise of a commit, and up to six times the cost of a buffered write. So `--write-back` skips it for writes. Truncates are
checked only on a handle that has had a failed write. The `io_uring` form of the second case was not run.

`sendfile`, `copy_file_range` and asynchronous reads end at the stale size before any request is sent, and the kernel computes the offset
after an append by itself. They stay limits. So does the split of a large append: holding back its first parts would mean acknowledging them
before they are durable.

## Punching holes

| Option | Verdict |
| --- | --- |
| Write zeros (reasoned) | It frees nothing and uploads the whole range. |
| A mask, like a large truncate (reasoned) | Constant time, but every lookup and sweep would have to handle masks with two ends. |
| **A block range in the commit, removed at once** | It reuses the code of small cuts. Its time grows with the range, so it has the limit of a write, 2 GiB. |

A longer range takes several commits and skips holes between them.

The first and last block are rewritten even when the range covers them whole, so that the request depends only on block indices. That
rule, and the edge block that stays behind when a file grows, make 6 of the 22 tests of xfstests' `seek_sanity_test` fail: each wants a
hole exactly where a local file system has one. Freeing those blocks would tell servers that an offset, or a former length, was a multiple
of 4,096. The tests stay failed.

## Finding holes

Pages are ordered by placement group first, so no single scan finds a file's next page. A seek looks up 4 MiB of the map, which decides most
calls in one round trip. Beyond that it pins the generation. Data is crossed with lookups that double in size. A hole is crossed with
`SkipHole`, which scans each placement group once at most, whatever the length of the hole.

`cp` and `tar` look for holes only if `st_blocks` is below the size, so each file counts its stored blocks. `get` uses the same count to
decide whether to seek. Seeking after a chunk of zeros was the first idea, and would have shown servers which chunks hold only zeros.

`tar -d` reads holes 512 bytes at a time, and each read is a round trip. The comparison of a 1 GiB sparse file was stopped after some
minutes, and repeated with 2 MiB.

## Independent review

### The changed test

`BlockedCallerCanBeKilled` pauses the storage servers, starts a writer, and requires that `SIGTERM` ends it. `pauseNodes` now waits
until every thread of each server has stopped. **It is as strict as before.** The assertions, timeouts and workload are unchanged. The
wait only establishes the test's premise: a server that was still running could acknowledge the write, and the writer then exited by
itself. That made a correct mount fail and could not make a broken one pass, since the test requires the exit status "terminated". The other
users of `pauseNodes` assert that nothing completes during the pause, and are not weakened either. The verdict comes from reading the change.

### Faults that it found

Each has a test that failed before the fix.

| Fault | Test's result | Fix |
| --- | --- | --- |
| An asynchronous write that fails inside the kernel sends no `WRITE`, so the handle was not marked and the truncate ran, even for root | `io_submit` of a null buffer cut another mount's 6 bytes to 0 | Every truncate with a handle checks the system call. |
| A mount that cannot trace its caller ran the kernel's truncate | The same loss, with the mount in its own PID namespace | See below. |
| After `flock 9`, a shell that had lost its lock could still change other files | `unlink` succeeded after the lock had passed on | The lock belongs to the process that opened the descriptor. |
| `put` extended its file by 1 GiB ahead of the data, which counts toward a quota | 12 MiB did not fit into an empty volume with 13 MiB | It extends by 32 MiB, or exactly if that is refused. A `put` of 256 MiB took 1.00, 0.91, 0.97 and 1.05 s before and 1.03, 0.99, 1.01 and 1.06 s after, alternating, in tmpfs at a load average of 85. |
| A rekey changed the modification time of a file that had never been written | It went back by the age of the spare contents | Generations that only reseal do not count as writes. |
| An append of exactly 4 MiB was committed directly, and the other sizes with its block count were queued | Servers could tell that size from its neighbors | The threshold is a block count. |

Options for a truncate whose caller is unknown, after a failed write:

| Option | Verdict |
| --- | --- |
| Ignore it (reasoned) | A real `ftruncate` would succeed without effect. The old code did that to truncates through `io_uring`. |
| Refuse it (reasoned) | Programs truncate to undo their work after `ENOSPC`, and that must succeed. |
| **Refuse it only if it names the last seen size and that is outdated** | The kernel's truncate always names that size, and a program's rarely does. The mount has to follow the size that the kernel keeps, which a concurrent `stat` can upset. |

`RWF_APPEND` from an unknown caller has no such rule. Its request equals that of a `pwrite` at the last seen size, which is legitimate and
common when several mounts fill one file, or after `copytruncate`. Refusing it would fail those programs to protect a rarer one. It remained a limit
until [The kernel's stale size](stale-kernel-size.md), which also replaced the rule for truncates.
