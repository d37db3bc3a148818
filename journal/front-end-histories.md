# Histories through mounts and WebDAV

## Problem

`chaos` recorded only the SDK, and passed on the first release. That release's wrong answers were in the front ends: two mounts won one
`rename`, `fstat` returned an old size, and `msync` brought truncated data back.

## Models

| Call | Difficulty | Decision |
| --- | --- | --- |
| `O_APPEND` | It returns no offset, so nothing orders it, and it can produce any marker byte of the search. | Front ends mutate a file of their own, with one mutating client each. They only read the SDK's files. |
| `--write-back` | Other processes on the mount see a change before its commit. | One client, whose operation includes `fsync`. |
| A store into a mapping | Several bytes are not atomic, and unchanged bytes are not committed. | One byte, with `open` inside the operation. It has no effect past the end. |
| `sendfile`, a load | Pages and the size come from different moments. | They read files in which the byte at an offset never changes. A copy is two overlapping reads: its bytes, and its end. `EINVAL` before the first byte is a refusal. |
| `rename` | It needs another model. | Three names, whose files have unique contents. All front ends make the same call within 10 ms. |

The clients run outside the supervisor. A goroutine in a page fault cannot be preempted, so a stalled mount would block the garbage collector,
and with it the code that restarts the servers. `--cache-timeout` is left out, because it does not promise linearizability.

## Results

3 metadata servers, 4 storage servers and 8 SDK clients of this version, on a shared 32-core machine with a load average of up to 230.

| Front ends | Seed, `--duration` | Histories that are not linearizable |
| --- | --- | --- |
| 7213ce6 | 1, 30 s | 29 shared files, 2 files copied by `sendfile` (before the rule below), 1 group of names |
| 7213ce6 | 2, 50 s | 14 shared files, 2 groups of names |
| This version | 2-4, 50 s | None, under 227 faults |

One run at the default size, during which the load average passed 900, was linearizable but failed the 30 s limit: an SDK `stat` took 31.3 s.

## What it found

- **A WebDAV `MOVE` that lost a race got 403 or 409, not 404.** The cause was worse for directories: `MOVE` took the tree that the other client had just moved
  for the old destination, and deleted it. It now removes only the inode that its overlap check covered.
- **One `sendfile` returned 118 zeros,** from the length of a concurrent truncate on the same mount to the end of the page. On ext4 that race gave zeros in 102
  of 44,214 copies. The check accepts those zeros and no others.
- **A refused store fails other calls.** Linux reports a writeback error to the next `fsync` of every open descriptor, and to a direct read that started the writeback.
- **A killed mount stayed in the kernel for six minutes,** in the [known wait](kernel-inode.md) of an invalidation. Each kill is now followed by a forced unmount.

Two runs failed through a wrong assumption of the harness, that `SIGSTOP` stops a process at once. Its threads went on after the unmount, and
recorded the empty files that they created in the directory below. Paths now lead through a descriptor of the mount's root.

Trying variants of the fixed faults by hand found two more. With `--cache-timeout`, `chmod` of a replaced name changed the deleted file.
And SIGTERM did not end a mount that another mount namespace had a copy of.
