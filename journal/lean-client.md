# A cheaper client

## Problem

The clients of `mixed` took more CPU time than either kind of server: 440 µs per mutation in the third release, reads included, where a program
that sends the same messages and does nothing else takes 102 to 118. The target was 170. **It is missed**: see [the result](#result).

A mutation with its half of a read makes 4 calls. It allocated 48 kB in 195 objects. System calls were 20% of the profile, allocation and collection 16%, and no
other function had over 4%. The flat entries were `Mutex.Lock` without contention, the first load of a map and `chansend`. So they are cache misses: each of 512 clients
touches its own connections, caches and maps every few milliseconds, on whichever of 32 cores is idle.

## Changes

The shares are those of the removed code in the profile before, on a busy machine with 32 vCPUs. The changes were timed only in two groups, so a share is the upper
bound of a change's own gain.

| Change | Replaces | Share |
| --- | --- | --- |
| Pooled buffers for plaintext, sealed blocks and the responses of gets. The block cache copies in and out, and reuses its memory. | 61% of the allocated bytes | 4.7% to allocate, and most of the collector's 7% |
| A sorted list of blocks in a base and a draft | Three maps per mutation | 2% |
| `progress.Waiter`, reused by all calls of a pool | A child context, a channel and two locks of the parent per call | 3.5% |
| `rpc.Endpoint`, and a flat table of the placement map | About 20 lookups by address or name, each under a lock | 6% |
| A table of calls indexed by the call ID | A map per connection | 2% |
| A read sends its speculative get itself, and finishes it after the lookup | A goroutine, its stack's growth, a context and a channel | 2.5% |
| Second group: one timer for all connections of a pool | 46,000 goroutines a second for 512 clients | 5% |
| Second group: hints into the caches of per-file records | Five LRU lookups per write | 4% |

**Waiting under a shared context.** Selecting on the caller's channel makes all goroutines of a program contend for its lock, and a child context costs four
allocations. A registration with `context.AfterFunc` that outlives the call costs neither, but starts a goroutine whenever a short-lived context ends. So a `Waiter`
selects on the channel, and registers once it has seen the same one 16 times in a row.

**The speculative get is not hedged until the lookup returns.** It writes to no buffer before that either, so a misprediction needs no cancellation and no clearing.
If the client's window is full, the get follows the lookup. Running the get first and the lookup beside it would have left the lookup without failover, and made a read
past the end of a file wait for storage servers.

**The pool's timer** gives an idle connection its first tick after 0 to 100 ms instead of 100, as a busy connection has always had for a new call.

## Result

32 idle vCPUs of an AMD EPYC guest, 3 alternating runs, `mixed` with 512 clients and 1 GiB. The runs are short, so they include the first touches of the heap and of the
clients' caches. On this guest the client before the changes takes about 560 µs, not 440.

| Client CPU µs per mutation | Before | After |
| --- | --- | --- |
| First group, each build with its own servers, 6 s after 5 s, with a CPU profile | 617 / 566 / 587 | 516 / 476 / 410 |
| Both groups, against the same later servers, 5 s after 9 s | 555 / 558 / 549 | 488 / 498 / 462 |
| Of that, user time | 403 / 414 / 408 | 339 / 332 / 324 |

So the gain is 12 to 19%, and **the second group has no gain that these runs can show**. Allocation fell to about 14 kB in 125 objects, counted with 64 clients.

The other figures of the second comparison are from runs of 2 s:

| | Operations/s before | After | Client CPU µs before | After |
| --- | --- | --- | --- | --- |
| `mixed` (6 s) | 18,022 / 20,054 / 21,382 | 19,499 / 17,298 / 21,965 | | |
| `small-write`, 1 client | 441 / 471 / 382 | 361 / 458 / 426 | 542 / 487 / 600 | 580 / 436 / 491 |
| `random-read`, 64 | 41,458 / 37,969 / 42,457 | 43,115 / 42,188 / 42,861 | 309 / 327 / 309 | 245 / 254 / 251 |
| `shared-log`, 256 | 14,770 / 16,817 / 17,907 | 17,930 / 20,570 / 17,584 | 199 / 170 / 168 | 159 / 142 / 160 |
| `sequential-read`, 4 | 896 / 862 / 951 | 987 / 1,092 / 989 | 2,709 / 2,979 / 2,712 | 2,470 / 2,333 / 2,627 |
| `sequential-write`, 4 | 276 / 268 / 262 | 256 / 320 / 233 | 7,377 / 6,173 / 6,712 | 6,580 / 5,341 / 6,560 |

Neither the rate of `mixed` nor a lone write has changed beyond the noise. The client has about a tenth of a lone write's CPU time.

**What limits it.** System time alone is 140 to 165 µs, most of the target: each of the 4 calls writes to a loopback socket, which runs the receiver's TCP code and wakes its
thread. In the last profile, TLS and the poller's wrappers have 10%, goroutine switches 9%, maps 7.5%, allocation and collection 6.5%, and sealing and receipts 5%. The rest is in
hundreds of functions below 1% each. I infer that those run with cold instruction and data caches, because fewer threads make them cheaper; I read no hardware counters.

## Not kept

| Option | Finding |
| --- | --- |
| Huge pages for the heap (`MADV_HUGEPAGE` and `MADV_COLLAPSE` every 0.5 s) | User time fell from 339 / 327 / 291 to 300 / 286 / 260 µs, system time rose from 177 / 149 / 119 to 202 / 172 / 133, and the servers gained nothing. p99 nearly doubled in two runs. |
| `GOMAXPROCS=8` for the clients | 403 / 397 / 379 µs against 516 / 476 / 410. A thread that stays busy runs several goroutines with warm caches. It concerns only a process with hundreds of clients, so no default changed. |

Only reasoned about:

- **The caller reads its own response.** That saves one goroutine switch per call, about 6%. But an idle connection needs a reader to notice that its server has
  restarted, or the next mutation has an unknown outcome. Taking the socket from that reader costs the wakeup that it saves.
- **Skipping the read that returns `EAGAIN`** loses a `FIN` that arrives with the last response, because Go's poller does not report `EPOLLRDHUP`.
- **Reusing the calls' state machines** saves 3.5 of the remaining 14 kB. A status event can follow a call's result, so each would need a reference count.
- **Fewer calls.** The gets are those of the first and last block, which I4 requires, and a read needs its lookup. Only chained commits remove a call, and they are not built.

## Wrong guesses

- I expected the shares to add up. The first group removed code with 25% of the samples, and gained 19% at most. Some of the misses probably moved to the next code that touches the same memory.
- On a machine with a load of 130, the first group showed no gain at all, in time or in the share of system calls.
