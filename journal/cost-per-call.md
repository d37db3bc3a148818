# Why a call costs so much, and huge pages

## Problem

The clients of `mixed` took 410 to 455 µs of CPU time per mutation, where a program that makes the same calls and nothing else takes 110. The target of 51,000 mutations/s needs about 550 µs
over all roles. **It is missed.** One change is kept. It saved CPU time in a closed loop and none at a fixed rate, and was not measured on an idle machine.

All runs are from a guest with 32 AMD EPYC vCPUs **that other work loaded**, with 512 clients, and last 4 to 8 s on a new cluster. The guest has no hardware counters.

## Findings

| Experiment | Result |
| --- | --- |
| Requests per mutation, with its half of a read | 1.16 gets, 0.97 commits, 0.63 lookups, 0.21 submissions, 0.04 waits for a batch, and 2.92 puts, forwards included. So retries and hedges do not explain the cost. |
| A chain of dependent loads over 8 / 32 / 128 / 1,024 MiB | 10 / 177 / 276 / 416 ns per load, and 11 / 105 / 169 / 281 on huge pages |
| Passing a cache line between two vCPUs | 46 to 460 ns, depending on the pair |
| A page fault | 2 to 3 µs per 4 KiB. The first touch of a huge page took 7 to 12 µs per 4 KiB. |
| The clients' user time: 16 clients on 1 processor / 512 on 1 / 16 on 4 / 512 on 32 | 183 / 279 / 286 / 242 to 270 µs |
| Kernel functions that switch and wake threads | About 15% of the samples of all roles |
| A storage server's only executor at 22,000/s | 70% busy |

The flat entries of the clients' profile are first loads: `Mutex.Lock` without contention, a map's control word, a connection's health. The working set of 512 clients adds about 100 µs, and so does
moving between processors, but the two do not add up. **The 183 µs of a few clients on one thread are not explained**; that thread slept 1.5 times per mutation, so it was not warm either.

## Huge pages for the heap

[An earlier attempt](lean-client.md#not-kept) collapsed the heap periodically, and lost in system time what it gained. Now a server or `bench` maps its soft limit once at the start, advises it, and frees it, so the
runtime reuses addresses that have the advice. A program that uses the SDK gets the same only on a kernel whose mode is `always`. The mount does without, because it returns its memory when idle.

| Comparison | CPU µs per mutation: client, metadata, storage | With huge pages | Mutations/s | With huge pages |
| --- | --- | --- | --- | --- |
| Two clusters at the same time | 377, 262, 365 | 306, 217, 296 | 9,872 | 11,788 |
| Alternating, load average 30 | 316, 205, 248 | 257, 188, 228 | 22,497 | 22,545 |
| Load average 60 | 383, 289, 302 | 271, 210, 261 | 9,090 | 14,894 |
| Load average 78 | Invalid | 269, 221, 232 | 15,431 | 12,898 |

The invalid run counted half of the usual disk bytes, so its window probably began before its load. The others gain 12 to 24% of the CPU time. Page faults fell from 5 to 9 per mutation to 0.3. A heap that has
stopped growing has few faults either way, so **the gain in a steady state is probably smaller, and was not measured**. An idle server takes 11 MiB more.

**At 10,000 offered mutations/s it gained nothing.** Three alternating pairs, 6 s after 8 s, at load averages of 71 to 34:

| | Without | With huge pages |
| --- | --- | --- |
| CPU µs per mutation | 1,099 / 1,211 / 1,334 | 1,119 / 1,246 / 1,289 |
| p99 ms | 71 / 16 / 15 | 28 / 15 / 31 |

These runs neither show nor exclude an effect on p99. The first touch of a huge page, about 4 ms on this guest, delays an executor while the heap grows.

## Not kept

| Option | Finding |
| --- | --- |
| Code and constants on huge pages | 842 µs against 794, side by side. I had expected misses of the instruction TLB to explain the flat profile. |
| Two executors on five processors per storage server | Storage 335 and 386 µs against 228 and 261; rates of 16,746 and 16,406 against 22,545 and 14,894 |
| The same, each forwarding on its own connections | Storage 281 and 358 µs; rates of 18,576 and 12,042. Neither row had idle CPUs to gain from, so an idle machine may differ. |
| `GOGC=50` for the clients, to reuse warm memory | 403 µs, within the range of the default |
| Profile-guided optimization | It recompiles every package, in 6.4 CPU minutes. Its one comparison gave 1,044 µs against 710, which I take for noise, so its gain is unknown. |

Not built: chained commits, which would remove 0.9 of a client's 3.9 calls; operations that run on a client's executors; and messages without allocations.
