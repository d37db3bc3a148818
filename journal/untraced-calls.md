# Untraced calls work until another client changes the file

## Problem

FUSE splits a large call into requests, marks none of them, and sends `RWF_APPEND` as a plain write at the kernel's size. The mount reads the missing facts from
`/proc`, which fails for `io_uring` and a few other callers. For those it guessed: digests of earlier replies, a scan of submission queues, an inotify watch, `EINTR` with
a displaced size, and a lease for the retry. Each guess left cases over and added refusals of correct calls. Together they had 17 rows in the known issues.

The guards were also wrong on the kernels that users run. They were switched by a probe that opened its file without `O_DIRECT`, and Linux 6.1 and 6.12 have the defect
only with it. The first run of the existing `TestShortRingCalls` on 6.1 failed twice: a read returned 11 bytes of a file of 10, and a write stored its rest at its first offset.

## Options

| Option | Result |
| --- | --- |
| Add `O_DIRECT` to the probe and keep the guards | It leaves every row, and brings ring1, late1 and page4 to all stable kernels. Not built. |
| Refuse every untraced call | MariaDB uses `io_uring` by default. Not built. |
| Serve them until another client changes the file | Chosen. With one client the kernel's size is right, so a request can be applied at its own offset, whatever its call meant. |
| The same, and keep `--allow-untraced` | Every program would be untraced, so a shell would get `ESTALE` on any shared log. The flag is removed, and the error prints a `sudo` command instead. |

## Design

A handle keeps the generation of the last entry or attributes that the kernel got before the open. An untraced write is a `CommitIfPrivate` since that generation, and is
never buffered. A read is traced only if `HasForeignChange` is true, and gets `ESTALE` if that fails. A read of 0 bytes is never refused: a refusal would give the same short count.
The probe now measures with and without `O_DIRECT`. Where the offset is not advanced, a short count ends the untraced calls of the handle, because the next request may be its continuation.

A request is traced only if the call's descriptor has the file's inode number and its range matches. For an append only the size can be compared, and for a copy only the first offset.
An append with `RWF_APPEND` must also be [at the kernel's size](bugs/ring5-lock-renews-read-in-progress.md).

## Calls of several requests

A review found two results that the rule above allows and ext4 does not. A 4 MiB `io_uring` append beside another mount's append left a prefix in 10 of 30 rounds. The third release
refused an `O_APPEND` request of over 992 KiB, and that refusal is back: 30 of 30 get `EMSGSIZE`. And a 4 MiB `io_uring` write mixed with a `pwrite` on the same mount in 24 of 40 rounds,
because `FOPEN_PARALLEL_DIRECT_WRITES` lets both share the inode's lock. On ext4 it was 0 of 120, and 4 of 80 with `O_DIRECT`.

| Option | Result |
| --- | --- |
| Set that flag only with `O_DIRECT` (reasoned) | It is exact, but serializes all other overwrites of a file: [14 instead of 231 per second](mount-data-path.md#parallel-writes-to-one-file) for 16 jobs at 30 ms. A writer behind a stalled one could not be killed. |
| Omit the flag for users of `io_uring` (reasoned) | A ring can be created after the open. |
| Refuse the next request after an overlapping write (reasoned) | Every race gives a short count, and a later call at that offset is refused too. |
| Request the exclusive lock at each full request, and refuse the writes that already share it (reasoned) | It costs a `SETATTR` per large write. And a new reader can take a free `rw_semaphore` before a woken writer, so sequential calls would be refused. |
| **Make the overlapping write wait** | 0 of 40 mixed, and none was short. |

Nothing marks a last request that is full, so the wait ends 100 ms after a reply. The waiting write also requests the exclusive lock. Later calls queue behind that, and its grant proves that the
call has returned. A request that continues the call before the grant is refused, so a stall gives a short count and no mix. A new call at that offset that takes the lock before the woken probe is refused too.

The cost falls on overlapping writers. In one run each on a loaded machine, four fio jobs that overwrote the same 16 MiB through `io_uring` wrote 81 MiB/s instead of 141 in sequence, and 98 instead of 114 at random.
No call was short or refused.

That covered only requests of over 992 KiB. But the kernel ends a request at 256 page segments, so 32 unaligned buffers of 64 KiB still mixed in 27 of 40 rounds, and 1,024 of 512 bytes in 30.
It also refused 5 of 45 sequential writers, whose next call took the lock before the probe.

| Option | Result |
| --- | --- |
| Every overlapping write waits for any request of 256 bytes or more | No mix, but four fio jobs on the same 256 KiB became 7 to 26 times slower. |
| Refuse the continuation without a wait | No mix, but 6 of 8 fio jobs got `ESTALE`. |
| **From 256 bytes on, wait only to overtake** | 0 of 280 rounds mixed, and 0 of 15 sequential writers were refused. |

A write that ends within a call's applied bytes simply follows that call, so it needs no wait. After such an overwrite, a third write beyond the call's end waits only if the request was nearly full.
Otherwise each overwritten page of a database would delay writes to all later pages. So two ordered writes can still fall between the parts of one vectored call, though neither mixes with it.
The barrier first started only after a call had been idle for 25 ms. A reader saw that a stream of large writes is never idle, so the waiter's own time now counts too.
A vectored append below 992 KiB per request is not refused, because that limit would have to fall to a third, or to 256 bytes. Beside another client's append it returns a true short count.

## Wrong guesses

- A handle first took the probe's result at its open. A file that was opened in the first moments of a mount then counted as being on a defective kernel. Requests now wait for the probe.
- Only an open renewed a handle, so a program that opened, locked and wrote got `ESTALE` in a chaos run. A lock now does too. If the file has had a foreign change, it first resets
  the kernel's size under the inode's lock, which waits for every append at an older size. A large read that spans the lock [is not renewed](bugs/ring5-lock-renews-read-in-progress.md).
- `ESTALE` for a lookup that finds the source's inode under the target seemed safe, but the kernel retries once, and two mounts that exchanged the same names lost both races. The retry now gets an alias if the source still exists.
- A test waited 120 s for a mount to stop. It had stopped the mount during its start, when one of its threads awaits its own reply to a probe, and so cannot stop.
- `kernel_shrink_linux.go` was expected to go too. It also guards zeros of a single client's mapping, and stays.

## Rows

Kind 1 is fixed or refused, 2 is the same on ext4, and 3 is beyond a fix. The runs on ext4 used a small C program, on Linux 7.3 unless stated.

| ID | Kind | Evidence | Test |
| --- | --- | --- | --- |
| known11 | 1 | The flag is gone. The write gets `ESTALE` and changes nothing. | `TestUntracedCallsWorkUntilForeignChange` |
| known12 | 1, and 3 for a part | `RWF_NOAPPEND` gets `ESTALE`, and a large `O_APPEND` write `EMSGSIZE`. An append with `RWF_APPEND` or over 256 small buffers [is sent like plain calls](split-writes.md#appends-that-are-not-traced), so it returns the count of a contiguous prefix, as in the third release. | The same: `NoAppendFlagAtStaleSize`, `*AppendDuringAppend` |
| known3 | 1 for two writes, 2 for reads and `O_DIRECT` | See above for writes. On ext4, 88 of 300 `io_uring` reads of 4 MiB mixed two writes, and 41 of 300 reads saw a part of such a write. | The same: `*DuringOverwrite`; `TestUntracedWriteDoesNotMixWithOverwrite` |
| retry1 | 1 across clients, otherwise 2 | On ext4, 104 of 30,000 reads past the end mixed two versions. | `TestShortRingReadsHaveOneGeneration` |
| ring1 | 1 | The continuation gets `ESTALE`, so the count is right. | `TestShortRingCalls` under `.ci/test-kernel`, `TestRequestIsTracedOnlyIfDescriptorAndRangeMatch` |
| ring2 | 2 with `O_DIRECT`, otherwise 1 | On ext4, two writes at offset -1 with `O_DIRECT` both went to offset 0, also on 6.1 and 6.12. A kernel that loses the offset without it was not available, so that refusal has only a unit test. | `TestSuspectOffsetsRefuseUntracedRequests` |
| batch6, maint5 | 1 | A caller outside the PID namespace gets `EPERM` for a truncate, also through a passed descriptor. | `TestAnonymousCallerCutsNothingThroughPassedDescriptor`, `TestAnonymousCallers` |
| known23 | 1 | The check gets `ESTALE`. So does an untraced `fstat` on such a mount. | `TestUntracedAccessUsesNoOldModeOnCoveredMount` |
| known39-rename | 3 | The kernel returns `EEXIST` after two `LOOKUP`s with the thread ID 0, and sends no `RENAME`. Each reply is true, and equal to that for a `stat`. Only refusing all lookups of such callers would avoid it. The target does exist. | `TestAnonymousCallers/EqualRenames` |
| strict3-page | 2 | On ext4, a truncate to 100 bytes zeroed the second page of data that was already spliced into a pipe. On 6.1 and 6.12 it zeroed only the rest of the first page. | `TestRacingClientProcessesAreLinearizableUnderFaults` checks all other bytes. |
| late1, page4, round1, file1 | Gone with their guards | doc4 describes the refusals that remain. | `TestRingOffsets` |
| pass1 | Open | It concerns lookups, which this rule does not cover. | `TestUntracedLookupOfRenamedTarget` |

## Real programs

fio 3.33 passed `randrw` with `--verify=crc32c` for `io_uring` and `libaio`, with and without `O_DIRECT`, at 4 KiB and 4 MiB. MariaDB 10.11 with its defaults (`io_uring`, `O_DIRECT`) installed,
loaded 50,000 rows, and passed `CHECK TABLE` before and after `SIGKILL`. Both ran on Linux 7.3.

## Emulated kernels

`.ci/test-kernel` first ran twelve tests at their full sizes, and had not finished after 16 minutes on a loaded host: the guest transfers a few MB/s, and one test reads about 600 MB.
A CPU model without vector instructions, meant to avoid their emulation, showed no clear gain. The script now uses one metadata server, five tests, and smaller sizes under `-short`.
The command that a refused mount prints was also run once in the guest with the real `sudo` and `kernel.yama.ptrace_scope=1`. Its test replaces `sudo` by a shell function.
