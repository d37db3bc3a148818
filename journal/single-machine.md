# The limit of one machine

## Problem

The goal is 40,000 mutations/s of `mixed` at a p99 of 20 ms on 32 vCPUs. That allows 800 µs of CPU per mutation at full load,
and perhaps 550 at a load where the tail is short. With [combining](combining.md) the closed loop ran at 15,000-17,000/s.
**The goal is not met:** the best closed loops reach 20,000-27,000/s, and the p99 holds to about 10,000/s.

## What each change gave

`mixed`, 512 clients, closed loop, runs of 4-5 s on an otherwise idle guest, three runs each. The host's other tenants moved
the same binary between 13,000 and 25,000/s, so compare only within a row.

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| Combining (8 s runs) | 3,055 / 4,013 / 5,882 | 14,876 / 16,895 / 16,873 | yes |
| [The relay](relay.md) | 11,701 / 19,644 / 20,403 | 13,157 / 21,733 / 24,092 | yes |
| `GOMAXPROCS` of 5 for metadata, 2 for storage and 10 for the clients, instead of 32 each | 16,094 / 15,578 / 15,444 | 18,849 / 22,899 / 20,731 | for the servers (6 and 3) |
| Transparent huge pages for the Go heap | the same | 19,160 / 14,379 / 17,290 | no |
| Three shards, and one uncommitted Raft entry instead of two | the same | 12,480 / 14,256 / 19,180 | no |
| A heap ballast of 128 MiB | the same | 13,115 / 14,768 / 17,844 | no |
| Frames wait 400 µs when 8 calls are in flight, with 32 threads per node | the same | 20,562 / 20,791 / 17,760 | no |
| The same wait (500 µs), once threads were limited (`32e0d57`) | 14,039 / 21,753 / 24,878 | 21,213 / 23,968 / 27,221 | no |
| At most one write per 800 µs on any busy connection | 15,537 / 20,864 / 23,898 | 15,197 / 21,762 / 25,040 | no |
| `GOGC=2000`, on top of one write per 300 µs | 14,460 / 19,564 / 24,479 | 11,794 / 21,062 / 23,756 | no |

[Storage servers](storage-speed.md) have their own entry. Pinning each node to its own CPUs gave 24,474 and 26,594 against one
unpinned run of 22,725, too few runs to act on.

The wait of `32e0d57` wins every pair, but read its six runs in the order they ran: 14, 21, 22, 24, 25, 27 thousand. The host
was getting quieter throughout, and that explains the result as well as the change does. Spacing writes did lower the servers' CPU
time per mutation by 15-20% in every round, and the p99 at 18,000/s from 74 / 67 / 53 to 72 / 45 / 35 ms. It would also add up to
0.8 ms to each of several hops for a busy mount, which I did not measure. Both deserve another try with longer runs in ABBA order.

## Wrong guesses

- **"Half the CPUs are idle, so something is serial."** I spent an experiment on it, and suspected the guest's scheduler. My script
  sampled CPU time over a window that ran past the end of the load. The CPUs were 80% busy, with 100 runnable threads.
- **"It is the disk."** With the cluster in tmpfs the rate was no higher (13,205 and 17,742/s against 17,460).
- **"The tail is Go's garbage collector."** A fifth as many collections left the p99 where it was.

## Where the time goes

About 1,000 µs per mutation: clients 270, metadata 450, storage 260. The profiles are flat. On a metadata server, socket writes
are 25%, applying commits 8%, allocation 10% and the scheduler 7%. Code that takes 4.6 µs by itself, the commit check, takes about
five times as long here, presumably because ten processes share the caches. A lone writer costs 4.5 ms of CPU per write, nearly all of
it waking idle threads, so cost per mutation falls as load rises and the machine looks equally busy at 15,000 and at 20,000/s.

## What I would try next

None of this was built.

1. One put call that carries all of a relay's pending blocks for a server, answered once per group commit. It removes a frame, a
   timer and a wakeup per block, where waiting only merged the system calls.
2. Callbacks instead of a goroutine per relayed request. Stack growth alone is 3% of a metadata server.
3. Read leases, so that reads need no Raft round. They would make safety depend on clocks, so they need a design first.

## The later changes together

[Wakeups](wakeups.md), [the metadata servers](metadata-speed.md) and the caches were measured one at a time. This is their sum, with the request
limits and fault handling that landed in between: `mixed`, 512 clients, 20 s, alternating on a quiet VM. The host took most CPU time away in the first pair.

| Commit | Mutations/s | Clients, µs per mutation | Metadata | Storage |
| --- | --- | --- | --- | --- |
| `f18a2b5` | 15,564 / 22,235 / 22,302 | 326 / 277 / 274 | 550 / 465 / 452 | 358 / 294 / 284 |
| `2414728` | 18,544 / 22,910 / 25,409 | 334 / 297 / 281 | 444 / 382 / 369 | 253 / 207 / 203 |

The servers need a fifth to a quarter less CPU time, but the rate rose by only 3 to 19%, and the clients got slightly more expensive. So CPU time
per mutation is no longer the whole limit. The idle CPUs of [wakeups](wakeups.md#why-9-cpus-stay-idle) are the next thing to explain.
