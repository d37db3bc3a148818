# The writeback of mapped pages

## Problem

The kernel writes back whole pages, up to its own size of the file, and the mount committed them as plain writes.

- B stores one byte into a mapped file, A truncates it to 6 bytes, and B calls `msync`. The cut plaintext came back.
- B has a dirty last page, A appends, and B calls `stat`. The kernel raises its size and then writes the page back, with the zeros that
  filled it. A's record was lost in 20 of 20 runs, and is now lost in none.

## Options

| Option | Verdict |
| --- | --- |
| Cut the writeback at the file's length (reasoned) | It fixes the first case only, and not even that if the file has grown again. |
| Fail if the generation has changed (reasoned) | Any append would fail stores that are far from it. |
| Fail if the block has changed (reasoned) | Safe, and it needs only a digest. But the mapped header of a short shared log could never be stored. |
| **Keep each page as the kernel read it, and merge the difference** | Chosen, with the previous row as the fallback once the copy is evicted. |

The merge runs inside the client's transaction (`EditBlocks`), so the commit check covers the blocks that it read and the length that it
cut at. A loop around `CommitIfUnchanged` (reasoned) would starve beside an appender. Where both sides changed one byte, the writeback
fails: the store may predate a truncate, and would bring cut bytes back into another record.

A store of the value that the mapping already shows cannot be seen, so it does not undo another client's change to that byte.

The kernel reports neither `mmap` nor an eviction. So baselines are kept for every file that is open with `O_RDWR`: copies up to 64 MiB per
mount, and digests for up to 8 GiB per file, at which point the mount makes the kernel drop that file's pages.

## The kernel changes cached pages too

The first guess was that only programs do. Each of these looks like a store:

| Change | Handling |
| --- | --- |
| Punching a hole zeroes part of a page and keeps it. | The mount drops the file's pages first. |
| `FUSE_NOTIFY_STORE`, which raised the size, put a byte into the last page. | The notification no longer stores one. |
| A writeback can zero the page past the kernel's size, while the read had returned newer bytes there. | The baseline records where the last writeback ended, and zeros past that are ignored. |
| Applying a reply with another size zeroes the page past it, and writes the page back afterwards. A second thread can raise the size in between. | See below. |

A test with one appender on A, and with stores, `msync`, `fstat` and `SEEK_END` on B, lost records with the first merge. It passed 10 of 10
runs once the mount raised the size by a notification instead of a reply. With truncates added it failed 2 of 2 again: A rewrote the same
bytes, so there was no conflict to detect.

The mount now records each reply that can lower the size, until its thread is known to have finished. It refuses a writeback that zeroes
a page from such a size to its end. Ignoring those zeros would be right in the race, but would silently lose a real `memset` whenever the
thread has finished unnoticed. That test then lost no record in 12 of 12 runs.

That left two ways to lose a record:

- A program stores past the new end between the kernel's zeroing and its writeback, so that the zeros do not reach the end of the page.
  Every new zero past a pending size is now refused. To spare ordinary counters, a file with cached pages has its size lowered by a probe,
  whose end is known, and not by the caller's reply.
- A page is read with bytes past the kernel's size. `iomap_writeback_handle_eof` zeroes those, but `fuse_flush_writepages` cuts the request at
  the size of when it is sent. We had assumed one size for both. An `msync` during an extending `ftruncate` lost the record within 40 rounds,
  on both kinds of mount. A raise in that interval has the same effect, and can explain the race test's one unexplained failure.

A baseline now has the kernel's size at its read, from a probe if it is in doubt. Refusing all new zeros past it failed an `msync` beside plain
appends in 1 of the first 8 runs. So they are ignored past the largest size that any reply has shown, where no program can rely on a store, and
refused below it. No `stat` shows a raised size before the old last page is dropped.

The same `msync` then still failed in 1 of 16 runs. My first guess was a raise that a concurrent `SEEK_END` had capped. `stat` now fetches again
in that case, but the failure recurred. Probes also erased the time of the size that they read, so that a slow, older fetch could lower it.
With that fixed, 72 of 72 runs with appends passed, and 24 of 24 with truncates, at a load average of 600.

## Cost

Milliseconds, alternating, three runs, 3 storage servers, 32 cores at a load average of 140. The new build has other changes too. No cost
shows above that noise.

| Job | 7213ce6 | With the merge |
| --- | --- | --- |
| Read 32 MiB through a mapping | 1,125, 1,451, 1,316 | 1,397, 1,433, 1,444 |
| Store 32 MiB, then `msync` | 185, 275, 257 | 244, 260, 155 |
| 200 times one byte and `msync` | 1,530, 1,634, 1,535 | 1,052, 1,045, 974 |

With `--write-back`, each writeback is now a commit of its own. That was not measured.
