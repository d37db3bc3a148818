# The storage server's fast path

## Problem

A mutation of `mixed` cost the storage servers about 395 µs of CPU time, against 95 µs for a program that does only the same I/O. In a profile with compaction running,
sockets and scheduling took over half, the index and the change feeds a fifth, the log's writes 15%, and the MACs of forwarded puts 4%.

All figures are from 32-vCPU AMD EPYC virtual machines with ext4 on a virtio disk. "Quiet" means that nothing else ran.

## Result

**The goal of 150 µs was missed.** On a quiet machine the storage servers took 305 µs per mutation at 19,000/s, and 275 µs in later runs of 4 s at 24,000/s. Neither is the steady state: both had little compaction,
and I have no quiet run of the final code. The profile of the first:

| Part | Share |
| --- | --- |
| Encrypting and writing to sockets | 26% |
| Reading, decrypting, decoding and authorizing requests, and reading responses | 20% |
| Puts: the copy into the log 6%, SHA-256 of forwarded puts 4%, forwarding 3.5% | 16% |
| The log's writes and syncs | 10% |
| The index: feeds, deletions and completed puts | 10% |
| Gets | 6% |

So the limit is the cost of each message: over half is sockets and TLS, and a mutation needs about 2.3 exchanges with its client, which no batching can merge. When compaction ran, it and Pebble added 15 to 25% of the profile.
Not built: a faster MAC than SHA-256 for forwarded puts, and a list of each segment's live records, so that compaction need not read the dead ones. I estimate 4% and 2%.
Two changes are unmeasured: forwards still wait up to 1 ms for others while their connection is busy, and each server shifts its rounds of compaction by a random time when a heavy load begins.

## Puts and gets on executors

A put runs on its connection's [executor](executors.md): it is verified, copied into the log's batch and forwarded there. The batch is submitted at the end of the turn, and its
callbacks return to the executor, which then replies to all of them with one write per connection. The store stays behind one mutex that is never held during I/O,
so any executor can use any drive. A put moves to a worker if it has over 16 blocks, or must wait for the placement map, access rights, the index or the log.

- The log's callbacks must not read Pebble, so a put or a copy pins its entry in the cache until its record is durable.
- The callbacks of a segment may now run after its last write. Compaction removes a sealed segment without live blocks, so the writer waits for them before it seals one.
- A forwarder can reply on its two peers' copies alone. With a hung disk each such put would leave a blocked worker behind, so a put that waits for the store is not answered until the store has taken it.

## Direct I/O does not pay

The plan was Linux AIO with `O_DIRECT`, `O_DSYNC` and an eventfd, which had gained 1.27x in a prototype whose gets all hit the page cache. Commit 28270a2c has it,
with the newest 384 MiB of the log as a cache. Quiet, 512 clients, 2 GiB, 11 s after about 22 s of load, three alternating runs:

| | Mutations/s | Storage CPU, µs | Bytes read from the disk per mutation | Context switches |
| --- | --- | --- | --- | --- |
| Writer goroutine, buffered | 8,458 / 15,069 / 19,256 | 591 / 409 / 305 | 0 | 13.1 / 14.7 / 12.9 |
| AIO, direct | 12,139 / 15,898 / 12,970 | 501 / 415 / 437 | 19,610 / 19,557 / 16,399 | 20.8 / 16.7 / 20.2 |

The host starved the first buffered run of CPU time. In the second, first touches of the guest's memory made `pwrite` a quarter of the profile. So the rates prove nothing, but the reads do:
the write path is only 10% of the profile, and direct writes make gets, compaction and erasure read from the disk nearly as much as the puts write. A cache of live blocks would need all the memory that the page cache
now uses without a configured limit. `io_submit` can also block on a hung drive, and with it every connection. So the writer goroutine stays, and is the only path.
The same commit has a buffered write on the executor with an asynchronous `fdatasync`. I did not measure it on a quiet machine.

## The index

| Change | Why | Its own gain |
| --- | --- | --- |
| One table of 128-byte slots without pointers, instead of three generations of maps | A change missed the CPU's cache in the filter, a map, the entry and its locations, and allocated twice | Not measured alone |
| Changes in steps of 16, whose cells and slots are loaded first | One lock per step, and the misses overlap | Not measured alone |
| Only keys that leave the cache enter the Bloom filters | Short-lived keys filled them, and each rebuild forced a commit | Not measured alone |
| Listing the orphans merges the cache with Pebble | Conflicts always leave some, so every 2 s a commit wrote all young entries | Not measured alone |
| No map of the queued deletions | A feed repeats no block, so only a reconciliation's findings can be counted twice | Not measured alone |
| `Bitmap` is a struct of four words, and a group has one record of counters | Go keeps an array in memory, where a 16-byte copy waits for the 8-byte stores before it | `BenchmarkIndexChanges`: 2.6 and 2.8 µs to 1.9 and 2.1 |
| Periodic checkpoints omit superseded fragments | See below | Bytes that Pebble flushes per put, under simulated Zipf overwrites: 54 to 34, and 48 to 25 at 2.5 times the rate |

I had expected the cache alone to keep short-lived fragments out of Pebble. It does not: a fragment lives at least for the deletion delay of 5 s, and checkpoints are at most 10 s apart,
because segments are removed and truncated blocks erased only after one. Deleting at once and keeping the blocks readable elsewhere would have held each victim of compaction for 5 s longer.
Instead the feed marks the entry, and the checkpoint writes the counters as if it were deleted. A crash then loses a block up to 5 s early, which a reader survives by pinning.

## Recycling

A round of compaction ends after copying 1/32 of the data, and another follows at once. That one deleted the spares which the first had just freed, and at most 64 were kept. In `TestHeavyLoadRecyclesSegments`,
70% of the puts overwrote a recycled file, and now all do. A sync of a new file commits the file system's journal.

## Write amplification

The goal was 2.5 device bytes per byte put under Zipf overwrites, from [3.4 to 3.8](write-amplification.md). A throwaway model with the benchmark's distribution gave these log bytes per byte put:

| Tolerated garbage | Copies and puts share segments | Separate logs | Five logs, by age |
| --- | --- | --- | --- |
| 0.31 | 3.16 | 2.16 | 2.06 |
| 0.41 | 2.62 | 1.87 | 1.81 |

So separation is worth far more than the 5% of the earlier model, if a round copies about one segment. One log gets most of it by compacting in bursts (commit bd015b17). In the real store on an
in-memory disk, with 4,000 or 6,000 fragments:

| Puts per round, in segments | Before | A burst frees 1/16 of the tolerated garbage | 1/8 | 1/3 |
| --- | --- | --- | --- | --- |
| 1 (65 segments of data) | 2.38 | 2.29 | 2.23 | 2.22 |
| 0.3 (65) | 2.66 | 2.35 | 2.24 | 2.24 |
| 0.65 (200) | 2.26 | 1.96 | 1.92 | 1.92 |

**On a real device that was worse, and I removed it.** Three servers ran `small-write` on 300 MiB at 250 writes/s, one of them on a loop device. It wrote 4.16 bytes per byte put, and the third release 3.76 at the same time, with `du`
at 1.40 and 1.43 times the data. My test had counted only records. A burst frees more files than are kept as spares, so puts go to new files, which small batches first fill with zeros. The same load on one store, counting whole pages:

| | Bytes written per byte of records | Copied | Time in recycled files | Peak disk use |
| --- | --- | --- | --- | --- |
| **No bursts** | 3.25 | 1.50 | 99% | 1.46 |
| Bursts | 3.63 | 1.40 | 63% | 1.45 |
| Bursts, and up to 8 spares | 3.17 | 1.43 | 100% | 1.53 |

**So the goal was missed, and the figure is unchanged.** What remains to try is a second log for the copies, which needs no bursts. By the model it would save up to a quarter, which still would not reach 2.5 at this size.

Only reasoned about: sealing the active segment around each burst would shorten the files, and growing them again costs as much in zeros as it saves. Punching holes would free about 60% of the garbage without a copy,
but takes a system call per dead record, fragments the file system's free space, and cannot run in the simulation.

## Change feeds

Every storage server polled every shard twice a second, each time with a Raft round. It now keeps one `WatchFeeds` request at each metadata server, for all shards which that one leads. The request waits for up to 3 s, and a shard's leader
checks four times a second whether it has news, so a commit wakes nobody. Only shards with news get a Raft round. That round cannot be dropped: a paused leader that resumes after a recovery could deliver deletions that the recovery has undone.
A shard that no watch covers is polled as before, which is also how its leader is found, and how a cluster below feature level 3 works.

An idle metadata server's share of a core, averaged over three that hold 16 shards, on a busy machine. Other changes to the metadata server are included, and what remains is mostly heartbeats.

| Storage servers | Third release | Now |
| --- | --- | --- |
| 40, two runs | 14.2%, 14.2% | 11.3%, 12.2% |
| 120, one run | 32.8% | 17.4% |
