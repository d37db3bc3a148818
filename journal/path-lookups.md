# Path lookups

## Problem

[The first round](mount-speed.md) left a round trip for every path component, and a second one with `default_permissions`, which every user
but root has. `git status` took 32 times as long as on CephFS at 30 ms. Lookups must stay linearizable, without a lease (I5).

The table counts round trips at depth 4: elapsed time through a proxy with 100 ms, the lowest of three calls, rounded. No FUSE request
took more than one, because an entry comes with its file's state, and holds, releases and flushes do not wait. So any gain had to come from
answering a request without the network.

| Call | Root | Root, `--prefetch-paths` | Permission checks, before | With the entry cache | With both |
| --- | --- | --- | --- | --- | --- |
| `stat` | 5 | 1 | 9 | 6 | 2 |
| `access` of a missing name | 4 | 1 | 8 | 4 | 2 |
| `open`, `read`, `close` | 5 | 2 | 10 | 7 | 3 |
| Create, `write`, `close` | 6 | 3 | 12 | 9 | 7 |
| `rename` | 9 | 4 | 19 | 13 | 8 |
| `unlink`, `mkdir` | 5 | 2 | 10 | 7 | 4 |
| Listing | 6 | 3 | 11 | 8 | 5 |

The kernel source read for this entry is Linux 6.12. The experiments ran on 7.3.

## Rejected: validate at the end and reply `ESTALE`

The idea was to answer directories from a cache, and to let the last request of the call validate the ancestors. On a mismatch it replies
`ESTALE`, and the VFS walks again with `LOOKUP_REVAL`. That needs a last request. To see which calls have none, a mount with `--cache-timeout`
and `--debug` cached a directory `x`, which a second mount then replaced with a symbolic link:

| Call | Requests | Result |
| --- | --- | --- |
| `open(x, O_PATH \| O_DIRECTORY)` | None | Succeeds, wrongly |
| `readlink(x)`, as in `realpath` | None | `EINVAL`, wrongly |
| `open(x, O_WRONLY)`, `unlink(x)` | None | `EISDIR`, wrongly |
| `stat(x/../../y)`, which leaves the mount | None | Succeeds, wrongly |
| `chdir(x)` | `ACCESS` | Could be validated |
| `mkdir(x)` | `LOOKUP` | Right, because `LOOKUP_EXCL` forces it |

Replacing a directory with a link is an ordinary way to deploy. The mount cannot cache only inner components, since it does not know which they
are. By reading, there are also spurious errors. `fstat` of a moved directory sends the same `GETATTR` as `stat`, but is not retried. And the
one retry is already needed for a reclaimed inode and for `O_CREAT`. The design was not built, not even to narrow `--cache-timeout`: that
option exists to save the very request that would validate.

## Default: the entry cache

No request says that it is the last of its call. But with `default_permissions`, a `LOOKUP` is never the first: `may_lookup` precedes it, and
sends a `GETATTR` of the directory because attributes expire on arrival. If that shows no change since an entry was fetched, the entry is
current within this call. This needs no state per thread. The highest change index in any reply is at least that of the caller's own `GETATTR`.

The kernel stores the attributes in a `LOOKUP` reply, and drops those of a `GETATTR` that it overtakes. That has three consequences:

- Files are not cached, because a stale size would reach the kernel.
- A stale mode of a subdirectory could decide another thread's permission check. So setting a directory's attributes raises the change
  index of its parent. Raising its generation instead would have reset a modification time that `tar` had set.
- A reply from before the mount's own `rename` would move the kernel's entry back, which `getcwd` shows. So a local change ends the reuse.

A narrow race remains, as it does without the cache: a walk that is concurrent with a `chmod` can overtake the `GETATTR` of a later call.
It was found by reading, and is in the limits of docs/posix.md.

Root gains nothing: turning the checks on would only replace each `LOOKUP` with a `GETATTR`.

## Option: `--prefetch-paths`

The first `LOOKUP` of a call reads the path from the caller's memory and resolves the rest with one `ResolveNames`. The following requests
use the results if they come in the expected order, and the thread's system call still has the same registers and path. A repeated call
begins with the first component again, so it cannot be taken for the previous one.

That argument has a hole. The kernel can leave a walk without a request, and an identical call can begin where it stopped. This program got a size of
1 after another mount had set 77:

1. Bind-mount the directory `d` at `out/d`, outside the mount, and cover the original with a tmpfs.
2. Call `fstatat(fd, "d/f")` from the mount's root. The walk leaves at `d`.
3. Replace `fd` with `out` by `dup2`, and repeat the call with the same registers.

No real program is known to do that, but a default may give no wrong answer, so this is an option. These fixes were only reasoned about:

| Option | Verdict |
| --- | --- |
| Check the starting directory through `/proc` at each request | It stops this program, but not one whose other thread calls `dup2` during the call. |
| Count the thread's system calls with a `raw_syscalls` tracepoint | Exact, but only for root, and it slows every system call of the machine. |
| A hardware breakpoint at the call's return address | It takes a debugger's register, and traps on every call from that address. |

## Programs

At 30 ms, with a tree of 102 files and before the entry cache, `--allow-other` took 49.8 s for
`cp -r` in, 35.9 s for `ls -lR`, 230 s for `git clone` and 46.5 s for `git status`, which is 1.3 to 1.5 times as long.

With the option, a `stat` or `open` takes one round trip, and
`git status` makes about three such calls per file. So it stays far slower than on CephFS, and only `--cache-timeout` removes the rest.

On a LAN, 4 busy cores ran the servers, the mounts and a tree of 358 files, in alternating order. A timeout ended the last run.

| Seconds | Root | Root, `--prefetch-paths` | Permission checks, before | With the entry cache |
| --- | --- | --- | --- | --- |
| `cp -r` in | 7.5, 7.0, 6.6 | 3.9, 2.0 | 6.1, 7.4, 7.2 | 7.4, 6.5, 4.7 |
| `ls -lR`, again | 2.9, 2.9, 3.2 | 1.0, 0.8 | 3.9, 4.1, 3.9 | 2.6, 2.7, 2.5 |
| `git clone` | 14.3, 15.1, 13.0 | 10.7, 9.2 | 16.8, 19.3, 13.2 | 13.3, 14.8, 12.1 |
| `git status` | 2.2, 4.3, 2.2 | 1.0, 1.3 | 3.7, 3.5, 2.5 | 2.9, 3.0, 2.0 |

The cost elsewhere was not timed. It is a mutex and a clock read per request, and one more inode write per `chmod` of a directory.

## Do the tests detect bugs?

`TestLookupsFromEarlierReplies` has one mount exchange, remove and `chmod` directories while threads on another check that each answer was
current during its call. Six bugs were planted, one at a time. Three failed it at once: the cache ignores the change index; `chmod` leaves the
parent's index; an own `rename` is ignored. Three survived until the test was extended: an own write is ignored, and a `LOOKUP` or a `GETATTR`
does not compare the call. In the first version, an `OPEN` or the reader's own lookup had hidden two of them.
