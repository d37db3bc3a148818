# Write-back: no call observes a buffered write

## Problem

`--write-back` had nine known issues. Most had one of two causes. The mount showed programs a state that only it had, and the commit then changed
that state's times or offsets. Or it buffered a truncate, which other clients and the quota could not see. Each earlier fix had added a guard.

## Options

| Option | Result |
| --- | --- |
| Remove the flag | Small writes and distant copies become more than ten times slower (below). |
| Keep the overlay, and remember the reported times | [Tried earlier](bugs/check1-commit-moves-times.md): it can hide another client's change from tools that compare times. |
| Commit appends at once too (reasoned) | Unnecessary: an offset that nobody has seen may move. Loggers would lose the gain. |
| Buffer nothing on a volume with a quota (reasoned) | It closes most of fuse6, but such volumes lose the gain. |
| Reserve space on the servers (reasoned) | The only way to fail every `write` that does not fit. It needs a new record that expires with its client. |
| **Commit before any call observes the file or changes it in another way** | Chosen. |

Three conditions keep that rule small:

- Only a file's sole descriptor buffers. So a failure has one writer, and a reader cannot chase a faster appender for ever.
- A file with cached pages is not buffered, so page faults do not keep waiting for commits.
- A margin of 1 GiB stays free. So creations, spare files and rewrites need no accounting.

It costs the atomic rewrite in place, and the gain of a program that reads or stats between its writes. We also deleted the guard that failed logrotate's
`ftruncate` for another file's lost commit, since within the margin `write` itself fails. That was wrong: a lowered quota then emptied both the log and its copy.
The guard is back without its test of process IDs, and now covers closed sources, `O_TRUNC`, hole punches and commits that have not started.
Refusing every truncate after a loss would keep programs from freeing space, and one refusal per mount could go to an unrelated file.
Without tests, `buffered` went from 1,551 lines to 1,087, and `mount` from 9,894 to 9,652.

## Rows

Kind 1 is fixed or refused, kind 2 is the same on ext4, and kind 3 is beyond any fix.

| ID | Kind | Evidence | Test |
| --- | --- | --- | --- |
| check1 | 1 | `fstat` commits. A cherry-pick and a rebase of 25 commits of 12 files passed 3 of 3 runs, and 1 of 3 on 2009b4a. | `TestCommitKeepsReportedTimes`, `testCloseKeepsReportedTimes` |
| node3 | 1 | A size or a read commits first. | `TestObservedAppendKeepsItsOffset`, `TestReaderFollowsBufferedAppend` |
| recheck3 | 1 | Truncates commit at once. | `checkOpenTruncateBesideChange` |
| batch4 | 1 | The same. | `TestTruncateFreesQuotaAtOnce` |
| file2 | 1 | Its callers are now refused. The promise of an atomic rewrite is withdrawn for all others. | `testTruncateIsCommittedAtOnce` |
| edge2 | 1 | While an incomplete file has any name, no directory is renamed. | `testRenameOfAnotherClientsLink`, `TestDirectoryRenameFailsWhileIncompleteFileHasName` |
| wb1 | 3 | On Linux 7.3, `syncfs` returned 0 and `--debug` showed no request. | `testSyncOfPathCommitsBufferedWrites` |
| fuse6 | 1, 2 | Within the margin, `write` fails. Beyond it, a truncate of the source is refused, and a removal can be restored. What remains needs a program that ignores `fsync` and `close`, and a source that is overwritten, elsewhere, or closed before the copy is opened. ext4 on a sparse loop device whose backing store filled after a 4 MiB `write` did the same: 3,786 MiB free, `ENOSPC` from `fsync` alone, and a copy without data. Its own quota, unlike ours, is charged at `write`. | `TestCopyKeepsSourceIfAnotherClientHasUsedTheQuota`, `testTruncateAfterLostCopy`, `testDiscardAfterLostCopy` |
| doc3 | Open | An exiting process gets no signals. Not waiting would let `command > file` succeed before its commit. | Unchanged |

## Measurements

MiB/s including `close`, in alternating runs on one cluster of six processes. The machine had 32 cores and a load average of 43 to 82.
A TUN relay added the 30 ms.

| Mount | 4 KiB writes, local | 4 KiB writes, 30 ms | `cp` of 128 MiB, 30 ms |
| --- | --- | --- | --- |
| Default | 0.9, 1.6, 1.4 | 0.09, 0.11, 0.10 | 7.5, 9.1, 9.1 |
| `--write-back` | 31, 22, 27 | 14, 23, 21 | 97, 123, 126 |
| `--write-back` of 2009b4a | 43, 55, 31 | 12, 13, 24 | 79, 98, 116 |

The first column looked like a cost of this change. In six more runs it had 25-30, its parent commit 22-30, and 2009b4a 32-38. So an earlier commit is the cause.

Also without error: 5,556 random calls compared with a byte array, fio's verified random writes, and SQLite from two mounts in both journal modes.
My first git script, of 6 commits of 2 files, passed on 2009b4a too, and so showed nothing.

## Capacity

`df` and the estimate of free space summed all servers, although each takes equally many groups. They now use the least free space per group.
The alternative was the space until a put loses its quorum, which counts space that holds only two copies.

| Three servers of 128 MiB and three of 1 GiB | `df` at first | Stored until `ENOSPC` | `df` then | Of 100 redirections, empty without an error |
| --- | --- | --- | --- | --- |
| 2009b4a | 997 MiB | 200 MiB | 795 MiB | 20 |
| With this fix alone | 221 MiB | 238 MiB | 0 | 0 |
