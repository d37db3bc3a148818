# A coherent mount with few requests

## Problem

Two mounts must agree on every size and byte, so the kernel may cache nothing. Every request that the kernel then sends is a network
round trip, and the number of requests per system call decides the speed.

## Choices

The raw go-fuse API was chosen by reading, not by a comparison. The client addresses files by ID, so a node table is all the state
that the mount needs, and the higher-level API would keep a tree of names that other mounts make stale.

Requests were counted with `--debug` on Linux 7.3. `pwrite`, an append, `pread` and `fstat` are one request each.

- **FLUSH and FSYNC answer `ENOSYS`.** The kernel sends each once and never again. `FOPEN_NOFLUSH` was the first idea, and was dropped
  because it also skips the writeback of mapped pages at `close`. FLUSH came back with locks (locks.md).
- **The mount clears setuid bits itself** (`HANDLE_KILLPRIV_V2`). No `GETXATTR` precedes a write. One for `security.capability` still
  accompanies each truncate, which was not expected. It is refused locally, along with the other attributes outside `user.*`.
- **No `default_permissions` for a private mount by root.** With zero timeouts, that option refreshes the attributes of every
  directory in a path. Without it, `stat a/b` is two `LOOKUP`s and a `GETATTR`. Other users still pay, until the mount checks
  permissions itself.
- **No `READDIRPLUS`** (reasoned, not measured). Its entries would expire on arrival, so `ls -l` would look each name up anyway. It
  becomes useful with read leases.
- **`st_blksize` is 1 MiB.** It was 128 KiB at first, to keep buffered readers from fetching too much. But `cp` sizes its writes by it,
  and each write is a commit. `dd` of 64 MiB, alternating, three runs each: 24-26 MB/s with 128 KiB and 77-90 MB/s with 1 MiB.
- **Interrupts are ignored unless the caller is being killed.** Returning `EINTR` after an append was sent lets the program apply it
  twice. Ignoring all interrupts would leave a process unkillable while the cluster is down, because the kernel waits for the reply to
  a request that the mount has read. A slow, interrupted request therefore polls the caller's pending signals.
- **A lost `O_CREAT` race opens the other client's file.** Returning `ESTALE` is simpler and makes the kernel check permissions, but the
  kernel retries only once. It is used when access is not certain.

## What direct I/O does not cover

The assumption was that direct I/O makes every data path coherent. A probe with two mounts and descriptors held open showed three
exceptions, all decided in the kernel from its last known size:

| After the other mount appended | Result |
| --- | --- |
| `sendfile` of a 14-byte file | 2 bytes |
| `copy_file_range` of a 10-byte file | 2 bytes |
| `pwritev2` with `RWF_APPEND` | Overwrote the byte at offset 2 |

The request carries nothing that tells `RWF_APPEND` from a `pwrite`. Fixing these needs the servers to push invalidations, or a kernel
change. posix.md in this directory has what was done about them later.

## Speed so far

On a 32-core VM at a load average of 50, with 3 metadata and 3 storage servers on one disk, the median request that the mount answers
locally took 0.08 ms, `fstat` 1.4 ms, a 100-byte `pread` 1.5 ms, a 100-byte `pwrite` 3.8 ms and a create 7.2 ms. So FUSE is a small
part of each call. `git clone` of 1,222 files took 62 s. `mount-speed.md` continues from here.

A first fio verification failed. The same job failed at the same offsets on the local disk, because its unaligned random writes and its
jobs overlapped. Without the overlap, random, unaligned sequential and `mmap` jobs verify on the mount.
