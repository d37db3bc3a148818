# Speed through the mount

## Problem

The mount was correct and slow: `git clone` of 1,222 files took 62 s. With a client 30 ms away, elapsed time counts round trips, and
`--debug` shows which requests they are. Profiles of single-job workloads showed system calls and wakeups, and almost none of our own
code. So the work was to send fewer requests, and to keep more data in flight. docs/mount-performance.md has the comparison with CephFS.

## Each change by itself

One otherwise idle 32-core VM, 3 metadata and 3 storage servers, 4 mounts, commit 3942d7a. Each variant is that commit with one
change taken out, run in turn on the same cluster, in three rounds. The workloads are those of docs/mount-performance.md with smaller
files (256 MiB for W4) and 2 s per run. The first round had the most competition for the host's CPUs.

| Change | Measure | Without | With | Kept |
| --- | --- | --- | --- | --- |
| No stat after a truncate | W6, operations/s | 184, 168, 206 | 245, 238, 278 | yes |
| Spare files | W7, files/s | 1,204, 1,116, 1,342 | 1,216, 1,386, 1,722 | yes |
| Read-ahead | W4 read, MiB/s | 196, 225, 254 | 548, 505, 579 | yes |
| `--write-back` | W4 write, MiB/s | 63, 93, 107 | 356, 315, 374 | option |
| `--write-back` | W6, operations/s | 245, 238, 278 | 331, 374, 437 | option |
| Sealing and opening a fragment on 4 cores | W4 write, MiB/s | 67, 85, 108 | 63, 93, 107 | no |
| | W4 read, MiB/s | 469, 400, 596 | 548, 505, 579 | |
| `GOGC=400` instead of 100 | W2, operations/s | 2,778, 8,436, 12,100 | 8,101, 8,803, 12,240 | yes, as on the servers; no clear gain |
| `GOMAXPROCS=8` for the mount | W1, operations/s | 387, 408, 491 | 383, 400, 465 | no |

The parallel cipher (3942d7a, reverted) was my first guess for W4, because sealing is a serial millisecond of each request. Timers, on
a busy machine, then showed a median of 8.8 ms for the put of 1 MiB and 2.7 ms for its commit. A write-through mount has one request in
flight per program, so it waits for both each time. Splitting a request into four write IDs would overlap the stages, but would
multiply the extents of every large file by four. That was not built.

At 30 ms, with both options and a tree of 47 files, two later changes affect different steps:

| Change | Step | Before (one run) | After |
| --- | --- | --- | --- |
| A 1 MiB read of a small file uses the relay and the block cache | `cp -r` out of the mount | 6.6 s | 3.3 s |
| Lookups in a directory that this mount made are answered locally | `cp -r` into the mount | 5.8 s | 3.5 s |

The first was a surprise. The size of the caller's buffer, not of the file, had chosen the path, and `st_blksize` makes that 1 MiB.

## Path lookups: the gap that remains

`stat a/b/c` is four round trips, and CephFS answers it from its cache. This is why the default loses every row that walks a tree.
None of these alternatives was built for the measurements above ([path lookups](path-lookups.md) has the later work):

- **Leases.** A mutation would wait for a partitioned holder forever, or stop waiting by a clock, which I5 forbids.
- **Answer inner components from hints, and validate them with the last.** FUSE does not say which component is the last. `mkdir`
  would report `EEXIST`, and `open(O_PATH)` would succeed, for a directory that is gone.
- **Fetch the predicted rest of the path with the first component.** That reply is valid for the rest of the same system call. But
  `open("a", O_PATH)` followed much later by `openat(fd, "b")` sends exactly the requests of `open("a/b")`, so the mount cannot tell
  that a request belongs to the same call. The same holds for the `GETATTR` after the last `LOOKUP`.
- **Read the call and its path from `/proc/TID/syscall` and `/proc/TID/mem`.** This would make `stat` one round trip, and is the most
  promising. It needs the right to trace the caller, which laptop users usually lack. Two calls with identical registers look like one,
  and I could show only that a wrong answer needs a contrived program, not that it is impossible.

So the default stays strict, and `--cache-timeout` is an explicit choice. `READDIRPLUS` is on only with it. A page of a listing can be
older than this mount's own `unlink`, and handing it to the kernel would bring the name back, so entries are cached only if the mount
has changed nothing since it fetched the page.

## Creation

Contents must be committed before their inode, on another shard. One request that does both would save the client's round trip but
still wait for two commits in sequence. Instead a mount commits empty contents in advance. No server changed, because shards already
delete contents that get no inode before their session ends. The file's first modification time now comes from the inode.

`rename` and `chmod` began with a read of what the kernel had just looked up. They now reuse that lookup, and the server's existing
compare-and-swap catches a stale one. Setting the modification time still reads, since nothing checks the generation that it records.

## Read-ahead

Pinning a generation would cost two Raft commands and return stale data. Instead each read checks that the generation is the one seen
before the prefetch. The check follows the fetch, so a read that spans two chunks cannot mix generations. It limits one reader to
1 MiB per round trip, which at 30 ms is a third of CephFS's rate. Any change to the file discards the chunks.

## Write-back

The kernel's writeback cache was ruled out by reading: it writes whole pages, and computes append offsets from its own size. The
mount keeps the calls themselves and commits them through the draft that the combiner uses. Adjacent writes are not merged, because
the read set would then depend on offsets within blocks (I4). The read set has two entries per call, hence the limit of 2,048 calls.

A read or stat cannot tell whether a concurrent commit has applied, which matters for appends, so it waits for that commit. A lookup
learns its file only from the reply, so it repeats the stat if a commit may have ended meanwhile.

Two mistakes were found by rereading. A failed buffer first left the table at once, so `link` could have named an incomplete temporary
file. And an unlock committed only the locked file, although a lock file usually guards others.

## Idle memory

A mount held 140-235 MiB of anonymous memory when a workload ended. Forcing a collection when idle left 133 MiB resident, against a
goal of 100. Also trimming the block and file caches to 1,024 entries each left 96 MiB, of which 31 MiB is the binary (one run each).
What the other 65 MiB holds was not profiled.

## Do the tests detect bugs?

Four were planted, one at a time, and each failed its test: read-ahead ignores the generation; a stat ignores a commit that ended
meanwhile; a spare file of an expired session is used; a listing is cached after the mount's own changes.
