# The metadata server on executors

## Problem

A mutation of `mixed` cost the three metadata servers 230 to 310 µs and 3.5 context switches. The profile was flat: whichever goroutine had an event stepped Raft and
wrote to the peers, each lookup and each queued operation had a goroutine, a context and a timer, and each entry woke an apply goroutine on every replica.

The targets were 80 µs, no goroutine that saturates below 80,000 mutations/s, and twice the rate on [cold maps](cold-maps.md). **None is met.** The CPU time fell by
23 to 41%, the highest measured rate is 72,000 commits/s, and cold maps are unchanged.

## Design

- **Rounds** (`consensus/round.go`). Proposals, reads and messages only queue. One hook on the first executor makes the entries and read index requests of all groups,
  one write of the log and one message per peer. Ticks and deferred messages are timers of that executor.
- **Holding.** After a write of at least 2 KiB, the next round waits for that write, for at most 1 ms. Reads then share the messages of the commits.
- **Inline apply** (`consensus/apply.go`, `kv/nonblocking.go`). The executor applies commits from memory. A miss, a scan or a taken lock unwinds the attempt, an undo log
  restores the write buffer, and the group's goroutine applies the entry again. Above 25,000 commands/s the goroutines apply everything.
- **Requests are callbacks.** Commits, lookups and the queue's `Submit` and `AwaitBatch` get a goroutine only for a miss, a relay or a refusal. A queue has one timer for all of its waiters.
- **Write-back** to Pebble happens at a checkpoint, when the buffer is half full, or after 10 s instead of 2. The buffer hashes a key once and stores it in its record.

The formats of the log, the database and the messages are unchanged, so no feature level is involved. Entries already held many commits.

Only reasoned about: a typed cache of decoded files and pages that commits change in place. Every other reader of the store, snapshots included, would have to see through it, and
it would save only the copies, which are about a quarter of applying. Much of the rest is misses of the CPU's caches: three keys, and a slot, a record and a value for each.

## Measurements

An otherwise idle virtual machine with 32 vCPUs, the defaults of `dev up`, and 512 clients. **Each figure is one run of 5 to 7 s**, unless two are shown. Two runs of one build differed by 5 to 25% in rate.

`mixed` with 512 MiB. "Before" already has the RPC server's executors. These runs precede the limit on inline applying, which their rates do not reach.

| Variant | Mutations/s | Metadata CPU, µs | Its context switches |
| --- | --- | --- | --- |
| Before | 14,700 (first run) / 19,700 | 412 / 310 | 4.0 / 3.5 |
| **After** | 20,300 | 238 | 2.4 |
| Without holding | 19,000 | 251 | 2.5 |
| Holding after every write | 19,900 | 236 | 2.4 |
| Without inline apply | 20,700 | 267 | 3.1 |
| One uncommitted entry instead of two | 20,400 | 221 | 2.3 |
| 2 executors instead of 3 | 19,300 | 222 | 1.9 |
| 1 executor | 17,600 | 193 | 1.3 |

A lone small write took 1.96 ms before and 2.18 ms after, in one pair in which the unchanged storage servers were 14% slower too. So it has not become faster, and may be slower.

The metadata servers alone: each client overwrites single blocks of four files with commits that name no stored data, and makes one linearizable lookup per two commits. The storage servers were stopped.

| Variant | Commits/s | CPU per commit, µs | p99, ms |
| --- | --- | --- | --- |
| Third release | 62,600 | 210 | 22 |
| Inline apply at any load | 55,200 / 52,300 | 125 / 129 | 15 / 17 |
| The same with 1,500 clients | 73,000 | 148 | 50 |
| **No inline apply**, as now at this load | 71,800 | 143 | 12 |
| Inline apply of up to 64 KiB instead of 8 | 47,800 | 125 | 16 |
| Inline, without holding | 54,600 | 125 | 14 |
| Inline, one uncommitted entry | 50,500 | 126 | 15 |
| Inline, rounds at least 1 ms apart | 47,900 | 130 | 15 |
| Inline, 2 executors | 39,700 | 134 | 23 |
| Inline, 1 executor | 32,800 | 103 | 27 |
| Third release, 8 ms between requests | 31,000 | 303 | 9 |
| Inline, 8 ms between requests | 28,700 | 177 | 9 |
| The same, rounds at least 1 / 2 ms apart | 26,200 / 23,100 | 169 / 169 | 10 / 13 |

With 8 ms between requests, the median commit took 3.0 ms in the third release and 3.9 ms now. The switch at 25,000/s was chosen from these rows, and was not measured itself.

At 55,000/s, writing to sockets is 27% of the servers' time, reading them and waiting 15%, applying 23% (10 µs on each replica), lookups 4%, and the log and the rounds 5%. So 80 µs needs
cheaper sockets as much as a cheaper apply. `BenchmarkApplyCommit` went from 7.1 to 6.8 µs and from 24 allocations to 18, on a busy machine.

## Wrong guesses

- I expected a busy executor's batches to grow past 8 KiB, and so to move to the goroutines by themselves. With four shards they did not: the executor saturated first, below the rate of
  the third release. Hence the limit by load.
- I expected holding to be the main gain, because each read had a round trip of its own. It gains 5% at 20,000/s and nothing at saturation, where turns batch anyway.
- Fewer executors cost less CPU time, but one executor serves only about 30,000 requests/s of clients.
- A queue that waited for a miss first answered the combiner's commit without its next batch. That cost a round trip, which `TestCombinerStaysUntilItStops` caught. The reply now waits for the load.
- A confirmed lookup runs in a callback of Raft, where a panic would have ended the process instead of the call. `rpc.Call.RunStep` confines it.

## Cold maps

`BenchmarkColdMaps/commit` with 600,000 files and 64 MiB, 13 to 18 times the memory. None of these is kept.

| Variant | Commits/s | Reads per commit | CPU, µs |
| --- | --- | --- | --- |
| As shipped: 64 readers, blocks of 4 KiB | 16,200 / 16,800 | 2.1 | 612 / 565 |
| 256 readers | 17,400 | 2.2 | 599 |
| 256 readers, `L0CompactionThreshold` 12 | 16,200 | 2.3 | 673 |
| 256 readers, blocks of 2 KiB | 15,000 / 15,900 | 2.5 | 756 / 649 |
| 512 readers, blocks of 2 KiB | 19,000 | 2.3 | 503 |

I expected the queue depth to be the limit, because a similar disk gave 69,000 reads/s of 8 KiB at a depth of 64, and 105,000 of 4 KiB at 256. In a later profile on a busy machine, the readers
waited mostly for the locks of Pebble's block cache. That has only 4 shards unless it has 16 MiB per processor, and the count cannot be set. The next steps would be a cache of data blocks outside
Pebble, and storing a small file's record beside its pages, which needs a new format.
