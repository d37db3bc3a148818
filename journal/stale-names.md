# Names that the kernel resolves, and other clients change

The kernel source read for this entry is `fs/namei.c` and `fs/fuse/dir.c` of Linux 6. The experiments ran on 7.3.

## Two mounts both win one rename

`rename(job, claimed)` on two mounts succeeded on both in 136 of 500 rounds, and one of two `RENAME_EXCHANGE` calls was lost in 162.
The kernel looks up the source, then the target. If the other mount's rename lands in between, both names have one inode, and
`vfs_rename` returns 0 without a request. With `--cache-timeout` the source is not looked up at all, so the window is the whole timeout.

Only the last option was built. The others were rejected from the source.

| Reply to the second lookup | Why not |
| --- | --- |
| `ESTALE`, the first guess | The kernel retries once, so a busy exchange would fail. During a revalidation it drops the error and asks again, which looks like the retry. |
| `ENOENT` | An exchange would fail, and so would a `stat` that was taken for a rename. |
| The target's state at the time of the first lookup | It needs the caller's paths, and so the right to trace it. |
| A node for each name of an inode | Two hard links would have two page caches. |
| **An alias: a second node that expires on arrival** | The kernel sends the `RENAME`, and the server decides. |

Both counts are now 0 of 500. An alias is right for other calls too, so the mount only has to suspect a rename: the thread's previous
request found the inode under another name, or the kernel has cached such a name. `OPEN` of an alias gets `ESTALE`, and the retry gets the real node.

`RENAME_NOREPLACE` fails in the kernel with `EEXIST` if the target exists, even as an alias. A traced call gets `ESTALE` for that lookup, and
its retry finds no source. An untraced call keeps `EEXIST` and changes nothing: a minimal daemon got the same two lookups, and no other
request, for it and for two opens with `O_PATH`. `ESTALE` seemed to use up the one retry that the open of an alias needs.
[It does not](bugs/known11-untraced-callers.md), so only callers outside the PID namespace still get `EEXIST`.

### Callers outside the PID namespace

They all have thread ID 0. Their lookups were first tracked per file, where any other request erased the record: beside four threads that
called `fstat`, the test of 100 racing renames failed. Now only the lock of the target's directory, which a rename holds across both lookups, ends
the suspicion. `OPEN` of an alias takes it by invalidating the alias's entry. Recent kernels lock the directory in `fuse_reverse_inval_entry`
only if they find the entry, so an unused name would not do. A moved directory gets a new permanent node instead, because invalidating
its entry would break `getcwd`.

## A permission check uses an old mode

`fuse_permission` sends `GETATTR` and then checks its own inode. It drops the reply if an older one is applied first. In a minimal daemon that delayed
its replies, `fchdir` by another user succeeded on a mode of 0700, also with an invalidation in between.

The first fix only repeated the check in the mount, which helps neither `access` and `chdir` nor a wrong refusal. 500 rounds beside 32 busy threads had not
shown the race. Pausing the mount across the `chmod` does: 40 of 160 calls of `access` were wrong.

| Option | Verdict |
| --- | --- |
| Decide in the mount, without `default_permissions` (reasoned) | The groups of a caller in another PID namespace are invisible, and the open of a FIFO sends no request. |
| Reply `ESTALE` (reasoned) | `fstat` and `fchdir` do not retry. |
| Probe a directory under the unlisted name | The minimal daemon's directory moved to its second name, which would break `getcwd`. |
| **Before the reply, probe until the kernel shows the newest mode, and reach a directory by its own path** | 0 of 480 were wrong. An applied reply makes the kernel drop all older ones. |

Only an inode whose mode or owner has changed is probed. The probe's lookups are answered from the mirrored dentries, so they cost no round trip and invalidate nothing.
The repeated check stays for a directory that the probe cannot reach. A daemon could be exact there only by failing the call, even when no older reply is pending.

## A creation meets another type

`fuse_create_open` accepts only a regular file in the reply to `CREATE`. If another client has just made something else under the name, `ESTALE` restarts the call,
but only once. Against a busy `mkdir` that reached 5 of 278 callers, and 6 of 245 against `mkfifo`. A directory now gives `EISDIR`, and a setuid file is opened. A FIFO, device or
symbolic link needs the kernel's own open, so `CREATE` first [waits for its removal](bugs/known39-creation.md).

## A write goes to a replaced file

With `--cache-timeout`, `cp v3 f` opened the file that `f` had been before another client replaced it. `OPEN` names only a node.

| Option | Verdict |
| --- | --- |
| Refuse if the link count is 0 | It misses a rotated log, a replaced directory and a changed symbolic link. |
| Refuse every first `OPEN` with `ESTALE` | Exact, but the kernel's second walk costs a round trip per component. |
| **Mirror the kernel's dentries, and check all of the path's at once** | One round trip, and `ESTALE` only if one is stale. |

Symbolic links are not ancestors, but the kernel reads each one that it follows, so the mount records them per thread. The price, counted
from the code, is one more round trip for each open for writing and each creation, only with `--cache-timeout`.

An open for reading is not checked, which is the purpose of the option. So `flock` locked a replaced file, and two mounts both held "the" lock.
The kernel does not repeat a lock after `ESTALE`, and `OPEN` does not show `O_CREAT`. The first lock through such a descriptor therefore checks
the path and fails with `EIO`, also if the file was replaced after the open. If a lookup has refreshed the name in between, the lock succeeds.

## A rename publishes an empty file

With `--write-back`, `echo v2 > tmp && mv tmp f` destroyed both versions after a suspension. Committing before the rename, the
obvious fix, does not help there: `close` had already tried, failed on an unrelated lost lock and discarded the data, and the shell
ignored its error. So there are three changes:

- A rename commits the files that it moves.
- A file whose failed commit only `close` has reported gets no new name until it is rewritten. A failure that `write` or `fsync` reported
  does not count, or a database that handled a full disk could never be moved.
- While a lock is lost, changes are written through. A batch has no caller, so it depends on every lock; a single change depends only on its caller's.

## A reserved name

go-fuse 2.12.1, the newest version, answers every request for `.go-fuse-epoll-hack` in node 1 itself, in `protocolServer.handleRequest`.

| Option | Verdict |
| --- | --- |
| An option, or a wrapper of the file system | There is none, and the request never reaches a wrapper. |
| A fork (reasoned) | A `replace` directive breaks `go install`. |
| A proxy on `/dev/fuse` (reasoned) | It copies every request. |
| **Read the requests, change the node ID of those with the name, and pass them to `ProtocolServer`** | No copy. go-fuse marks that type as experimental. |

Medians in microseconds, of three alternating runs with `--write-back`, on 32 cores at a load average of up to 440. Only the first row is steady enough to show a cost.

| Call | go-fuse's loop | The mount's |
| --- | --- | --- |
| `access`, which needs no round trip | 14, 15, 15 | 16, 17, 16 |
| Buffered 4 KiB write | 47, 56, 45 | 43, 80, 72 |
| Sequential 1 MiB read | 5,586, 5,690, 6,580 | 6,165, 5,682, 5,318 |
| Buffered 4 KiB write, with both mounts taking turns every 50 calls | 70, 69, 95 | 71, 64, 69 |
