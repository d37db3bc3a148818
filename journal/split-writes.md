# Split writes

## Problem

The kernel sends a write in requests of at most 256 memory pages, and each was a commit. An unaligned buffer of 1 MiB takes two, and so does
a `writev` of 3,000 bytes in 300 buffers. Two mounts that appended such records tore them in all 8 variants of the new test.

## Options

| Option | Verdict |
| --- | --- |
| Raise `fs.fuse.max_pages_limit` (reasoned) | It needs root and Linux 6.13, affects every FUSE mount, and only moves the limit. |
| Hold the parts, and commit at the last (reasoned) | If that commit fails, `fuse_direct_io` returns the size of the earlier parts as a successful short write. |
| Hold the file's lease between the parts (reasoned) | Readers still see half a record, and a crash leaves it. Nothing marks the last part, so the lease would end by a timer. |
| **Read the whole call from the caller's memory at its first request** | One commit, before any part is acknowledged. A failure changes nothing. |

[An earlier entry](posix.md) considered only the second option, and kept the split as a limit.

The mount must not commit more than the kernel will report. So it cuts the call at the caller's `RLIMIT_FSIZE`, and commits part by part if
some of the buffer is unreadable. The data that it reads must start with the request's.

Four writes of 8 MiB took 472, 414 and 475 ms on 7213ce6, and 202, 198 and 315 ms now (alternating, 32 cores at a load average of 140).

## What stays split

Calls over 256 MiB, asynchronous writes, reads, and the calls of a process that the mount may not trace. Refusing every append that may be a
part is no option: a `writev` of single bytes is split after 256 bytes.

## The right to trace

| Option | Verdict |
| --- | --- |
| `setcap` on the binary | Every user could run every subcommand with the capability. |
| A unit of the user's own systemd | It cannot grant a capability. |
| Mount as root with `--allow-other` | Root would then read and write the paths in the user's configuration. |
| **A system unit with `User=` and an ambient `CAP_SYS_PTRACE`** | Root fixes the command line and the environment. |

The unit passes `systemd-analyze verify`, and its commands were run from a shell, as root. With `setpriv`, an unprivileged user could read
`/proc/PID/syscall` of a protected process with the ambient capability, and not without. It has not run under systemd or Yama.
