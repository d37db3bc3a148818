# A minimum interval between turns

## Problem

Metadata servers took 220 to 270 µs per mutation of `mixed`, against 40 for a program without state, and a third of the vCPUs stayed idle. **The target of three times the rate is missed.** In the
only pair on a quiet host, the interval saved 15% of the metadata servers' CPU time and 6% of the storage servers', and the rate rose by 6%.

## Method

A throwaway build counted turns, Raft messages and syncs, timed each stage, and had an environment variable for each option. The machine was an otherwise idle VM with 32 AMD EPYC vCPUs, `dev up`, 512 clients and
256 MiB. Each figure is one run of 4 s on a new cluster. The host's load moved the rate by up to a factor of two, so the tables also give CPU time relative to the clients', whose code did not change.

## Where the time goes

At 22,700 mutations/s, as means at the servers:

| | Per second | Time |
| --- | --- | --- |
| Commit | 22,100 | 5.9 ms, of which 4.1 for the quorum and 0.6 until it has applied |
| Lookup / submission to a queue | 14,500 / 5,300 | 1.8 / 14 ms |
| Put, forwards included | 66,300 | 5.8 ms |
| Sync of a Raft log / a storage log | 1,900 / 2,300 | 1.3 / 2.3 ms |
| Applying a commit | 65,800 | 11 to 14 µs |
| Turns of metadata / storage executors | 26,600 / 18,500 | 158 / 267 µs |

The executors of Raft were busy for 58 to 63% of the time, those of the clients' connections for 29 to 57%, and those of storage servers for 79 to 86%. A turn of the second kind has about two requests.

**No single queue is the limit.** With more storage executors, more client threads, batched applying and tmpfs together, the rate was 27,800/s with 24 vCPUs busy. Each relief raised another role's CPU time. The vCPUs
may be hyperthreads, which would explain that; I could not check it.

## Options

The first series. The last three rows include the one with two storage executors.

| Option | Mutations/s | Metadata µs | Relative to the clients |
| --- | --- | --- | --- |
| Before | 20,143 / 22,673 / 20,652 / 23,885 | 269 / 234 / 233 / 227 | 0.65 / 0.62 / 0.60 / 0.65 |
| Followers apply every 20 ms, on goroutines | 22,256 / 23,574 | 241 / 233 | 0.64 / 0.63 |
| That, and two executors per storage server, which then take 346 to 362 µs instead of 288 | 21,111 / 21,550 | 238 / 230 | 0.62 / 0.63 |
| Raft rounds at least 1 ms apart | 24,927 / 21,992 | 200 / 215 | 0.58 / 0.59 |
| That, and up to 8 replies written for a sleeping executor | 25,686 / 22,959 | 196 / 209 | 0.57 / 0.57 |
| Such rounds, and one executor, 96% busy on the leader of two shards | 22,822 | 163 | 0.44 |

I took the last row for the cost of sharing state between executors. But it also has a third of the turns, and in a local profile most functions were
cheaper, not only those that take locks. The second series, on a busier host, makes fewer turns instead:

| Minimum interval | Mutations/s | Metadata µs | Relative | Storage µs | Relative |
| --- | --- | --- | --- | --- | --- |
| None | 17,154 / 17,519 / 22,637 / 23,945 | 274 / 254 / 218 / 226 | 0.63 / 0.60 / 0.61 / 0.63 | 410 / 330 / 277 / 274 | 0.94 / 0.78 / 0.77 / 0.76 |
| **600 µs** | 17,556 / 19,309 / 25,276 | 236 / 220 / 192 | 0.58 / 0.57 / 0.55 | 348 / 304 / 258 | 0.85 / 0.79 / 0.74 |
| 600 µs, only on metadata servers | 12,152 / 18,395 | 288 / 225 | 0.60 / 0.57 | 419 / 317 | 0.87 / 0.80 |
| 1,200 µs | 21,300 / 15,717 | 181 / 232 | 0.49 / 0.55 | 263 / 322 | 0.71 / 0.76 |
| 1,000 µs, and two storage executors | 23,286 | 172 | 0.51 | 297 | 0.89 |
| 800 µs for the clients' connections, and rounds 1 ms apart | 14,765 / 26,091 | 248 / 194 | 0.59 / 0.58 | 345 / 260 | 0.83 / 0.78 |

The last runs of the first two rows are the quiet pair. [An earlier attempt](executors.md#settings) with 200 µs had gained nothing, because a turn takes that long anyway.

| | p50 / p99 ms | Metadata µs | Storage µs |
| --- | --- | --- | --- |
| 14,000/s offered, no interval | 15 / 332, and 6.7 / 26 | 306, 309 | 379, 389 |
| With 600 µs | 10 / 24, and 68 / 251 | 256, 273 | 347, 370 |
| `shared-log`, 2,000 clients, 43,401/s | 43 / 74 | 67 | 13 |
| With 600 µs, 44,459/s | 44 / 68 | 60 | 12 |

One run of each pair at 14,000/s had syncs that were two to three times as slow. **In the other two, the interval adds 3 ms to the median**, and nothing to the p99. Longer intervals save more CPU time and add more delay.

## The rule

A few clients in a closed loop would lose the delay from their rate, so a rate alone must not start the pacing. It needs 192 active connections on one executor, and then covers the whole server, because the executor of
Raft has few connections. In `mixed`, that is from about 10,000 mutations/s on. The tables are from a build that always paced; the rule itself ran only on 12 CPUs of a busy machine. There, with 256 clients
and runs of 3 s, `random-read` made 22,052 and 17,008/s without it and 26,503 and 31,368 with it, at 79 to 82 µs of metadata CPU time against 45 to 51. `truncate` made 7,774 and 8,919/s against 6,408 and 9,398.

## Allocations

Keys now stay on the stack, a batch and a file's record reuse their memory, and followers build no responses. `BenchmarkApplyCommit`, which builds them, went from 17 allocations to 10, and from 7.0 / 7.4 µs to 6.4 / 5.7 on a
busy machine. Both rows of the quiet pair have this change. The allocator was 12% of a metadata server's profile, and about two fifths of its calls come from Raft's messages.

Not built: decoding without allocation (2 to 3% of the profile), a TLS record layer with shared buffers (about 3%), a cache of authorizations (2%), and moving connections between executors by load.
