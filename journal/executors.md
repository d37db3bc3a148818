# The RPC server runs on executors

## Problem

A server had a goroutine per connection, and each request woke more. `mixed` cost 5.3 context switches per mutation, and every reply was its own
write. Raft and the storage log could not batch by turn, because nothing told them that no more requests were ready. The simulation never ran the
inline write, which only TLS connections had.

## Design

`base/executor` is a goroutine with a turn: descriptors, timers, tasks, hooks, flushes. `rpc` gives each connection to one executor.

| Question | Choice | Alternatives |
| --- | --- | --- |
| How to poll | The executor's own epoll instance, edge-triggered. A short read counts as drained unless the event showed the end of the stream. The socket leaves the runtime's poller as a duplicate descriptor. | The epoll descriptor inside the runtime's poller would wake a second thread for each segment (reasoned, not built). |
| TLS | `crypto/tls` resumes a partial record after a temporary error, so the frame reader only had to keep its offset. | A record layer of our own would save one copy, and need the keys. |
| Replies from other goroutines | `Reply` works anywhere, and schedules the connection's flush. The first reply while the executor sleeps is written by its caller, so a lone call wakes nobody. The second wakes the executor. | Posting each reply costs a lone call a wakeup. Writing each at once loses the batches. |
| Slow steps | The connection is suspended while a goroutine reads a payload above 64 KiB, or runs a test's observer. So frames keep their order, and tests that stall one connection still do. | |
| Timers | A heap. Only batches and ticks have timers, so there are a few per executor. | A wheel pays with a timer per request, which no longer exists. |
| Simulation | `simnet` implements `Attach` and `TryWrite`, and the executor sleeps on a channel. Any other connection gets a goroutine that feeds the same reader, as on macOS and Windows. | |

The first step by itself was not measured on a quiet machine. Storage and Raft moved onto it within the hour, and the numbers below include them.

## Settings

Quiet machine with 32 vCPUs, `dev up`, `mixed` with 512 clients and 512 MiB, 4 s after a warm-up of 3 s on a new cluster. Each option was an environment variable of one
throwaway binary, and cells list its two runs. The first run of the first row lost CPU time to the host. "Raw" is an `epoll_wait` of up to 15 ms that keeps the goroutine's processor.

| Option | Mutations/s | CPU µs: client | Metadata | Storage | Context switches of the servers |
| --- | --- | --- | --- | --- | --- |
| 3 executors per metadata server, 1 per storage server | 18,486 / 23,474 | 471 / 430 | 271 / 217 | 342 / 237 | 4.2 / 3.5 |
| Raw | 23,415 / 23,370 | 478 / 464 | 216 / 217 | 284 / 265 | 3.5 / 3.3 |
| Raw, 1 metadata executor | 19,841 / 20,500 | 457 / 459 | 177 / 169 | 258 / 256 | 2.9 / 2.9 |
| Raw, 2 metadata executors (also in the rows below) | 21,591 / 23,001 | 498 / 483 | 211 / 206 | 305 / 282 | 3.4 / 3.2 |
| 2 storage executors on 5 processors | 21,724 / 24,427 | 457 / 414 | 204 / 186 | 346 / 324 | 4.2 / 4.1 |
| `GOMAXPROCS` of 8 and 6 instead of 6 and 3 | 24,262 / 24,263 | 452 / 465 | 193 / 196 | 273 / 274 | 3.1 / 3.2 |
| The same, not raw | 23,011 / 23,602 | 455 / 473 | 203 / 199 | 262 / 285 | 3.3 / 3.4 |
| At least 200 µs between busy turns | 24,174 / 23,753 | 453 / 480 | 195 / 197 | 274 / 277 | 3.1 / 3.1 |
| `GOMAXPROCS=12` for `bench` | 25,357 / 24,180 | 408 / 412 | 194 / 198 | 279 / 271 | 3.2 / 3.3 |
| The same, spinning for 50 µs | 24,696 / 23,632 | 410 / 428 | 215 / 223 | 282 / 288 | 3.2 / 3.1 |
| The same without spinning, with 200 µs and huge pages for the heap | 22,531 / 26,498 | 412 / 361 | 219 / 178 | 302 / 254 | 3.3 / 2.8 |
| The clients' pools on 6 shared executors, of 16 processors | 22,819 / 23,151 | 431 / 431 | 210 / 209 | 289 / 291 | 3.5 / 3.5 |

| A lone `small-write` | p50 ms | CPU µs of the servers | Their context switches |
| --- | --- | --- | --- |
| Not raw | 1.94 / 1.87 | 3,233 / 2,996 | 101 / 98 |
| Raw | 2.14 / 2.04 | 2,715 / 2,547 | 70 / 70 |

No option beat the noise by enough to pay for its code. I lowered the default to one executor per three processors for the 5% of metadata CPU time, and took that back: without
clients and storage competing for CPUs, metadata servers commit 55,000/s with 3 executors and 39,700 with 2 (single runs). So the default is one per two processors.

**Wrong guess: the runtime's monitor thread.** `sysmon` was 10-12% of the servers' profiles on a busy machine, and made 51-74% of the context switches of a lone write. It polls every 20 µs
after it has taken a processor from a system call. The raw wait stops that, but a goroutine that the executor has readied then stays on the held processor, and a thief
first sleeps for it (`runqgrab`). So the lone write got 10% slower, and the load gained about 3%.

**What is left.** All options end at 21,000 to 26,000 mutations/s with about 21 vCPUs busy, half of them the clients'. `sendto` is 16-19% of every role's profile,
because each client has its own connections and one call in flight, so a turn rarely has two frames for one connection. The access gate is 1-2%, and decoding 2-3%. Decoding uses
generated code without reflection, but still allocates the call, the request and its nested messages. I left both as they are.

## Memory

A metadata server's resident memory grew sixfold in a few minutes. Heap profiles show no leak: the database's caches and the Raft log in memory fill to about 500 MiB, and `GOGC=400`
multiplies that by five. A fixed allowance for garbage would halve the memory, but double the collections, so the policy stays. The soft limit had left out the default cache
of 512 MiB, and now includes it.

At 5,000 offered mutations/s from 512 clients on a busy machine, resident MiB (the run was stopped after 12 of 20 minutes):

| Minute | 1 | 3 | 6 | 9 | 12 | Soft limit |
| --- | --- | --- | --- | --- | --- | --- |
| Metadata server | 971 | 1,720 | 2,666 | 2,694 | 2,734 | 6,144 |
| Storage server | 328 | 394 | 361 | 399 | 389 | 1,536 |
