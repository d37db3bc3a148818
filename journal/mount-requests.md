# Fewer round trips and wakeups per system call

## Problem

Reading a tree through a mount had become almost three times slower, because each `open` [commits a hold](bugs/known40-open-file-lost-in-pause.md) first. Counting came before any change.
`mountbench`'s `calls`, `tree` and `sqlite` with 52 files sent about 16,000 FUSE requests, of which 6,775 were `GETATTR`, 5,278 `LOOKUP`, and 311 `WRITE`. The kernel sends a `GETATTR` and
a `LOOKUP` per path component, so a `stat` at depth 4 is 9 requests. Under a lease none of them leaves the machine, and they still took 50 to 60 µs each.

Unless a row says quiet, the machine had 32 vCPUs and a load average of 50 to 100, so only counts and large ratios are reliable.

## Holds

| At 30 ms, 32 files, one run each | Before | After |
| --- | --- | --- |
| Create, write, close, ms | 151 | 114 |
| `cp -r` in | 3,972 | 2,955 |
| `cp -r` out | 1,366 | 464 |
| `grep -r` | 1,407 | 479 |
| `git clone` | 12,346 | 9,682 |

The first two rows and most of the last come from the hold in the creation (`Create.is_held`, feature level 3). The others come from predictions: the request that an `open` sends anyway also holds
the next files of the listed page. It needs no task, and works without leases. The second column had `--debug` and the idle holds below, and was not measured again without them.

**A wrong decision.** Commit 97466e99 kept closed and predicted holds for 4 s, up to 2,048. I reasoned that this only delays a reclamation by 4 s. But a silent mount's holds last 24 hours. A model testing the mount read 3 of 60 files,
suspended the mount 1 s later, removed the directory, and got `ENOSPC` in an empty volume. No server can tell that a hold was unused, so any hold that saves an `open` its request must be retained.
Now every unused hold ends at the next release, within 0.5 s, as that of a closed file always did. The predictions follow the rate of opens, so that slow programs waste few.

| Only reasoned about | Why not |
| --- | --- |
| The read lease as the hold | A laptop that sleeps would retain every file that it has leased, about 24,000. |
| The trash as the hold | A purge, an eviction or a write would lose an open file. |
| Idle holds that end with the session, and are promoted after the `open` | A pause before the promotion loses the file, which is the bug that holds fixed. |

## One reader

Up to 16 threads waited in `read` on `/dev/fuse`, and the kernel wakes them in turn. So each request of a lone program ran on another thread and CPU.

| `stat` at depth 4, median µs, two runs | |
| --- | --- |
| 16 readers | 594, 1,060 |
| Without the context and timer of each request | 618, 488 |
| The same, with 2 readers | 515, 537 |
| The same, with 1 | 112, 100 |
| 1 reader that polls for 150 µs before it blocks | 282, 111 |

I had expected the timer to matter, and it did not. One reader alone would hang on the first slow request. So a request's context is created at its first use, which precedes nearly every wait, and that starts another
reader. A check every 2 ms covers the other waits. Changes of the calling thread restore the 16 readers.

| Quiet machine, median µs, three alternating runs | Before | After |
| --- | --- | --- |
| `stat` | 431, 500, 516 | 147, 149, 178 |
| Open, read, close, with the idle holds | 685, 786, 838 | 555, 546, 577 |
| A write of 1,000 bytes and `fsync` | 2,145, 2,415, 2,705 | 2,860, 2,776, 3,003 |

The last row looks like a loss. But the order was fixed, the second build ran after the first one's large writes, and a third run of the new code with polling took 2,080, 2,542 and 3,024. Eight alternating pairs on the busy
machine showed no difference in time, and a quarter less CPU time. It is not settled. Polling made `stat` slower on the quiet machine (258 µs), and was dropped.

## Not kept

| Idea | Result |
| --- | --- |
| A write of 1 MiB as four concurrent puts | 9.1-9.7 ms instead of 9.9-10.7 on the quiet machine, where the unchanged build took 8.6-10.6. It would quadruple the locations in the storage index. |
| Entry and attribute timeouts under a lease | Not built. The kernel starts a timeout when the caller wakes, which can be any time after the mount's check, and its clock stops during a suspension. Neither is bounded, so a lookup could be stale. |
| With `--write-back`, a creation without a round trip | Not built. `O_EXCL` would no longer be atomic across mounts. |
| Half the round trips without leases | Not reached. The rest are the path's, which [cannot be joined safely](path-lookups.md). |

The kernel serializes the appends of one mount, so four mounts give a combiner batches of two, and each append waits for two commits. A short wait for the clients of the last batch might nearly halve that. It is untried.

## Workloads of applications

`mountbench` gained `mailboxes`, `databases` and `documents`. Their mixes and sizes are guesses, and were not compared with traces of Dovecot or SQLite. These are three runs of 2 s on the quiet machine, with
4 mounts, leases and a tree of 402 files, with the idle holds and before the servers had [executors](executors.md). Every result was right.

| Work | blindfs |
| --- | --- |
| Mailbox operations/s, 16 jobs | 2,758-2,924 |
| Database transactions/s, 16 jobs | 1,015-1,151 |
| Document saves/s, 32 jobs | 485-609 |
| Appends/s to one log | 625-676 |
| Sequential write, MiB/s | 50-100 |
| `git clone`; `grep -r`; `git status`, first; `rm -r`, ms | 3,731-4,476; 480-513; 179-259; 1,769-2,257 |

CephFS exceeded the time limit of the same runs and gave no figure, so no ratio to it was measured. A durable write still takes a put and a commit, 2 to 3 ms here, and a lone program waits for each. That limits
the first five rows and `git clone`.

## A refused creation that existed

`TestCreationRefusedByRevocationHasNoEffect` began to fail once the kernel checked permissions on every mount. It follows `CREATE` with a `GETATTR`, and `open` returns that error. A revocation between the two gave `EACCES`
for a file that had been created. That request now fails with `EIO`, like the hold's. The test is a race: it failed within 12 runs before, and passed 8 of 8 after.

## Recursive copies

| Go's source tree, 11,478 files in 1,324 directories, seconds, one run each | Before | After |
| --- | --- | --- |
| `put -r` | 45.3 | 9.6 |
| The same again, unchanged | 14.0, 14.4 | 0.7 |
| `get -r` again, unchanged | 7.7 | 0.9 |

A rerun looked up each file, and made or finished one directory at a time with five calls. Now 16 directories are traversed at once, one listing describes the copies in each, and a finished directory is not changed again.
A small new file takes one change of the namespace instead of three, because its creation includes the modification time. These parts were not measured separately.

Nothing else stood out. For 4,355 files of 64 MiB in all, `get -r` took 2.8 s, `backup create` 1.9 and `fsck` 1.1. For one file of 256 MiB, `put`, `get`, `backup create` and WebDAV took 0.8 to 1.7 s, and `fsck` 2.1.
WebDAV's `PUT` of 10 kB took 17 ms.
