# Fewer system calls and wakeups per call

## Problem

`mixed` took about 1,000 µs of CPU per mutation against a roofline of 300 ([the limit of one machine](single-machine.md)). Socket writes
were a quarter of a metadata server's profile. `perf stat` counted 13 context switches per mutation on 8 CPUs, and 120-150 for a lone
write. On the servers, the runtime's monitor thread (`sysmon`) made nearly half as many `nanosleep` calls as there were context switches.

## Method

Every option was an environment variable of one throwaway binary. "Quiet" is an otherwise idle guest with 32 vCPUs, 3 metadata and 6
storage servers, 512 clients in a closed loop and runs of 4 s, forwards, backwards and forwards again. Its host stole up to 8 CPUs in the
first two rounds and at most 1 in the third, and the rate follows that more than any option. Counts are steady. "Shared" is 8 CPUs of a
busy guest with 3 storage servers.

## What was kept

Quiet; cells list the three rounds. Each row includes the one above.

| | Mutations/s | CPU µs per mutation | Of that, storage | Context switches | TCP segments |
| --- | --- | --- | --- | --- | --- |
| Before | 18,458 / 18,209 / 21,508 | 1,082 / 1,078 / 1,041 | 285 / 278 / 275 | 7.4 / 7.0 / 7.0 | 12.1 / 11.7 / 12.2 |
| Raw system calls, and stacks grown in one step | 21,213 / 18,927 / 22,016 | 1,000 / 1,070 / 1,000 | 263 / 282 / 262 | 6.5 / 7.0 / 6.4 | 12.2 / 12.3 / 12.3 |
| Batched requests and responses | 24,172 / 15,955 / 23,042 | 879 / 1,097 / 927 | 196 / 252 / 205 | 5.1 / 6.2 / 5.3 | 9.5 / 9.6 / 9.7 |

The run of 15,955 lost 7 CPUs to the host, and the one above it 3.

**Raw system calls.** A read or write through `syscall.Syscall` wakes `sysmon` if the process was idle, and a loopback write lasts long
enough for it to hand the processor to another thread. [An earlier test](transport.md) of `RawSyscall` found nothing, but it changed only
the write, and the read wakes `sysmon` just as well. By itself, shared, a lone write went from 7,328 and 6,085 µs of CPU to 5,238 and 4,690, and
its p50 from 3.27 and 2.74 ms to 2.67 and 2.32. The cost is one use of `unsafe`, on Linux only.

**Reused goroutines** (`internal/base/workers`). Stack growth was 3.3% of a metadata server's profile, and starting goroutines 1.1%. Growing the stack
in one step left 1.7% for growth. Reuse leaves 0.1% and 0.2% and costs 0.4% itself, so it replaced the other after the table was
measured. Its gain is too small to see in a rate.

**Batches that the load clocks.** A relayed request waits while fewer requests wait than are in flight on its connection, and for at
most 1 ms. That needs no threshold, and two concurrent callers never wait. The storage server answers the gets of one segment with one
write, because its reader flushes only before it reads the socket again. That replaced the rule of 12 writes within 20 µs each.
The two halves were measured only together. Holding every request for the full 1 ms while 4 calls are in flight gave the same segment count
(9.5 / 9.7 / 9.8) and about the same CPU time (960 / 1,053 / 929), so I kept the rule that waits less. Five of the remaining segments are
the clients' own calls, which no batching can merge.

The three changes together on other workloads, shared, 2 s runs in ABBA order:

| Operations/s | Before | After |
| --- | --- | --- |
| `sequential-read`, 4 clients | 992 / 1,005 | 1,095 / 1,030 |
| `sequential-write`, 4 clients | 231 / 229 | 247 / 209 |
| `random-read`, 16 clients | 14,842 / 13,379 | 15,577 / 15,005 |
| `small-write`, 8 clients | 2,355 / 2,213 | 2,444 / 2,213 |

## What was not kept

| Option | Result |
| --- | --- |
| A relayed put with callbacks, without a goroutine or a context | Shared, at 4,500 mutations/s: metadata CPU of 775 / 779 / 770 µs against 783 / 791 / 747. It would need a second path beside the retry loop. |
| A timer slack of 1 ms for `sysmon`, which polls throughout each `fdatasync` | Quiet: storage CPU of 200 / 205 / 181 µs against 214 / 234 / 205, and no clear change in the total. Setting it for another thread needs `CAP_SYS_NICE`. |
| `SCHED_BATCH` for all threads | Quiet: 16,285 / 15,636 / 26,546 against 20,416 / 17,358 / 23,531. The two losses had the most stolen time, so this is undecided. |
| `GOMAXPROCS` of 4 for metadata, 2 for storage and 8 for the clients | Quiet: 18,752 / 18,631 / 23,657 against the same three. With each process pinned to its own CPUs, 18,300 / 17,988 / 26,165. |
| Pacing Raft's frames in the transport | Tried in one shared run only. The consensus package knows which messages can wait, so it batches them itself. |

Only reasoned about:

- **Skipping the read that returns `EAGAIN`.** The runtime clears a socket's readiness at the start of each read, so an event between two
  reads would be lost. A short read also does not show a `FIN` that came with the data. All reads together are 4% of the CPU time.
- **A put call with many blocks.** Batched frames already share the write, the TLS record and the wakeup.
- **TLS session resumption.** Handshakes were 13% of the storage servers' CPU time on separate machines, at 60 per second and server. But no connection is
  closed for being idle, so these should be the first contacts of 9,000 clients with 40 servers, which have no session to resume.

## Why 9 CPUs stay idle

The closed loop leaves 8 to 10 of 32 CPUs idle. I guessed that the server that leads two of the four shards was saturated at its 6 threads.
It was not: it uses 3.5 to 4.3 CPUs. Quiet, with the changes to Raft and storage of the same day; the first run was also the machine's first.

| Shards | Setting | Mutations/s | p99 ms | Client CPU µs |
| --- | --- | --- | --- | --- |
| 4 | | 17,596 / 22,476 / 21,206 | 77 / 53 / 58 | 359 / 324 / 326 |
| 3 | | 21,799 / 25,562 / 20,897 | 59 / 51 / 56 | 329 / 302 / 332 |
| 6 | | 21,276 / 23,521 / 24,762 | 56 / 56 / 57 | 324 / 316 / 293 |
| 4 | 10 threads per metadata server | 21,048 / 25,703 / 23,488 | 63 / 53 / 52 | 319 / 282 / 311 |
| 4 | `GOMAXPROCS=12` for the clients | 22,103 / 27,224 / 26,919 | 54 / 47 / 48 | 288 / 252 / 265 |
| 3 | The same | 21,677 / 22,775 / 25,656 | 55 / 52 / 48 | 289 / 290 / 279 |
| 3 | `SCHED_BATCH` | 21,780 / 23,763 / 26,324 | 53 / 52 / 48 | 332 / 316 / 300 |

Only the limit on the clients' threads stands out. It concerns the load generator, so no default changed. The kernel's `schedstat` shows
about 23 threads waiting in run queues on average, 13 of them the clients', while those CPUs idle. So the guest's scheduler leaves work
queued beside idle CPUs, or the load comes in bursts. I did not find out which.
