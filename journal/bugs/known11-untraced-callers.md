# known11, known3, known12, known39-rename: callers that the mount may not trace

**Found by** the models that wrote the mount, which documented them as limits. A model testing those limits reproduced each on unchanged programs.

**Symptom.** On a mount without the right to trace, `bash` lost a record after `copytruncate`, and `--write-back` lost a batch at `close` (known11).
Of 11 reads of 2 MiB, 6 mixed two generations, as did about a quarter of those through `io_submit` on root's mount (known3). Appends of 2 MiB were
torn, and `RWF_NOAPPEND` appended (known12). The loser of two `RENAME_NOREPLACE` calls got `EEXIST`.

**Cause.** FUSE [omits a call's flags and size](../split-writes.md). Without a trace, the mount served each request as a call of its own.

## Fix

| Caller | A default mount now |
| --- | --- |
| All of them: under Yama, or without `CAP_SYS_PTRACE` for `--allow-other` or below a root process that has it | Does not start, and names the unit and `--allow-untraced`. |
| Outside its PID namespace | Refuses to open, read or write a file. A refused LOOKUP would invalidate other callers' dentries, so names still work. |
| `io_submit` | Reads the control blocks, and traces the request's own as the equivalent synchronous call. |
| Not dumpable, or `io_uring`: a read | Keeps a keyed hash of each reply. After a change it reads the earlier range again with the new one. If the hashes match, the new generation is right for a later part and for a new call. Otherwise it refuses, which is right for both too. |
| The same: a write | Refuses the request after a full one, unless an inotify event shows that the call has returned. Refuses a full append. Commits a write at the kernel's size at once, so that no batch can fail for it. |
| The same: a lookup of a moved inode, on any mount | Answers `ESTALE`. The kernel repeats any call, and a rename then finds no source. |

Two earlier arguments were wrong. A refusal is not the only right answer to an ambiguous read. And `ESTALE` does not use up the retry that the open of
an alias needs, because the repeated lookup gets no alias. It did use up that of a [moved directory](out1-moved-directory-is-stale.md), which now counts it.

`io_uring` continues after a short count, so the mount refuses twice at that offset. Its workers do not, and the second refusal first failed `fio`'s own continuation.
The first version learned of a call's return from the kernel's size, which an overwrite leaves alone, so `fio` with blocks of 1 MiB got `EINTR` too.
Kernel threads are exempt: a loop device takes a short write for an I/O error.
The first match of control blocks used only offsets, and a batch that wrote two files at equal offsets got short counts. It now compares inode numbers too.

## What remains

For asynchronous calls, most of these refusals [broke `fio` and were removed](map3-io-uring-short-writes.md).

With `--allow-untraced`, known3, known11 and known12 are as before. A sentinel size and the thread's call counters in `/proc` would narrow them, and were not built:
the first leaves a write after `SEEK_END`, and the second cannot be read for the callers that a default mount cannot trace.

On a default mount, each of these sends the same requests as a common call that is right today.

| Wrong for an untraced caller | Equal to | A refusal would |
| --- | --- | --- |
| `RWF_NOAPPEND` at the stale size appends | Each append to a shared log | Lose those records in programs that do not repeat `EINTR`. |
| A write of many buffers that spans over 256 pages is not atomic | Consecutive writes of 256 bytes or more | Fail them beside any other writer on the mount, whose inotify events look the same. |
| Such a read through `io_uring` mixes generations | Consecutive small reads | Fail a program that rewrites each block after reading it, since another thread may send its write. |

Another thread's event can pass for the return of a large write, if that thread gets no CPU between its own reply and the end of that write's first commit.
Outside the PID namespace, a rename's retry cannot be recognized, so it keeps `EEXIST`.

**Cost.** A user other than root under Yama needs the unit or the flag. Each direct read is hashed. The untraced callers get the short counts and errors
that [POSIX](../../docs/posix.md#callers-that-are-not-traced) lists, and `--write-back` does not buffer their extensions.
With `io_uring` and blocks of 1 MiB, two jobs of `fio` 3.33 on one file get `EINTR`. Without `--direct` its buffers are unaligned, and its `--verify` fails,
because it resubmits other bytes after a short count than it first sent.

**Tests.** `TestUntracedCallersOfDefaultMount`, `TestSubmittedWrites`, `TestTraceEnvironmentDecidesWhetherAMountStarts`, `testRenameWithoutReplacement`. Nothing has run under Yama.
Expected to fail, with the flag: `TestUntracedCallsMatchTracedOnes`.

`TestUntracedCallsWorkUntilForeignChange/VectoredAppendDuringAppend` marks the short count of known12 as a known bug.
