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
some of the buffer is unreadable. The data that it reads must start with the request's. That was also its only test for a first
request, which [corrupted files](bugs/edge1-write-lands-past-its-range.md).

Four writes of 8 MiB took 472, 414 and 475 ms on 7213ce6, and 202, 198 and 315 ms now (alternating, 32 cores at a load average of 140).

## Appends that are not traced

`fuse_direct_io` sends a part only after the reply to the previous one, and returns the sum of the acknowledged parts. A minimal daemon
on Linux 7.3 logged these requests, on a descriptor with `O_APPEND` and a size of 5:

| Calls | Requests (offset, size) | Result |
| --- | --- | --- |
| `writev` of 300 single bytes | (5, 256), (261, 44) | 300 |
| `write` of 256 bytes, then of 44 | The same, also in flags and lock owner | 256, 44 |
| The `writev`, with `EINTR` for its second request | The same | 256 |
| `RWF_NOAPPEND` at 5, or `write` | (5, 1) for both, also equal in flags and lock owner | 1 |
| `echo` of bash, or `print` of awk, with `EINTR` | One, and no retry | The record is lost; exit status 1 and 2 |

So a daemon must commit the first part before it can learn of a second. And it cannot refuse that `RWF_NOAPPEND` without refusing ordinary
appends at an outdated size, which those programs do not repeat.

| Option | Verdict |
| --- | --- |
| Refuse every append that may be a part (reasoned) | That is each one of 256 bytes or more. |
| Exclude other clients until the inode's lock is free (reasoned) | Every such append would take a cluster-wide lock. A paused mount must lose it, which needs the last option anyway. |
| Make every append at the end of the previous one conditional (reasoned) | By the second row, ordinary appends to a shared log would get `EINTR`. |
| **Do that only while the call has not returned** | The call returns a short count, and the bytes that it reports are contiguous. |

The kernel raises its size only when the call returns, so a probe tells a later part from a new call. A raise by the mount hides that, so it
probes before raising too. If both remain possible, the append is conditional. Under write-back, a part that joins the batch of the previous one needs no probe.
The cost of the probe was not measured.

The first version failed the next append with `EOPNOTSUPP`: the probe had removed the end of the acknowledged parts from the possible sizes.

Beside `stat` and truncates, ordinary appends still got `EINTR` in 5 of 24 runs of that test. It took two changes. A `stat` that would change the
size now waits for the append to return (alone: 12 of 80 failed). And an append clears the span of pending writes, which often contained its
end (alone: 10 of 48). With both, 0 of 64 failed.

## Reads

Each request of a read fetched the newest generation, so one call could return parts of two.

| Option | Verdict |
| --- | --- |
| Trace or pin at the first request (reasoned) | Every read of 256 bytes or more would pay for it. |
| End the call when the generation changes (reasoned) | Each large read of a busy log would be short. |
| Rewrite the earlier parts in the caller's memory (reasoned) | A misidentified call would corrupt that memory. |
| **Trace only when the generation changes, read the whole range again, and compare it with the caller's buffer** | Appends do not shorten the call. An overwrite of received bytes gives a short count. |

The descriptor's offset in `/proc/PID/fdinfo` moves only when a call returns, which tells a later part from a new call.

## What stays split

Reads and overwrites that are asynchronous, or come from a process that the mount may not trace. A minimal daemon on Linux 7.3 logged, in a file of 1 MiB:

| Calls | Requests (offset, size) | Result |
| --- | --- | --- |
| `preadv` or `pwritev` of 300 single bytes | (0, 256), (256, 44) | 300 |
| Two calls of `pread` or `pwrite` | The same, also in caller, flags and lock owner | 256, 44 |
| The `preadv`, with `EINTR` for its second request | The same | 256 |
| `sha256sum`, with `EINTR` for its second request | (0, 32768), (32768, 32768) | It fails |

If the file changes between the requests, the first row needs the old generation and the second the new one. Only a refusal is right for
both, and by the last row it breaks ordinary readers. Unlike an append, these calls leave the kernel's size alone, so a probe shows nothing.

That proof was wrong. The thread's call counters and inotify both show where a call ends, and the new generation is right for both rows if the received
bytes are unchanged. [A default mount](bugs/known11-untraced-callers.md) now uses the last two, and traces `io_submit`.

## The right to trace

| Option | Verdict |
| --- | --- |
| `setcap` on the binary | Every user could run every subcommand with the capability. |
| A unit of the user's own systemd | It cannot grant a capability. |
| Mount as root with `--allow-other` | Root would then read and write the paths in the user's configuration. |
| **A system unit with `User=` and an ambient `CAP_SYS_PTRACE`** | Root fixes the command line and the environment. |

The unit passes `systemd-analyze verify`, and its commands were run from a shell, as root. With `setpriv`, an unprivileged user could read
`/proc/PID/syscall` of a protected process with the ambient capability, and not without. It has not run under systemd or Yama.
With the unit's user and capability set by `setpriv`, the mount reached the cluster, and then failed because that machine's `/dev/fuse` had mode 0600.
