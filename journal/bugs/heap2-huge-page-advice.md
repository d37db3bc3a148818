# heap2: the advice for huge pages could stall a server

Found by a model reviewing the use of libraries. It was not reproduced.

- **Cause:** under the kernel's default `defrag=madvise`, a fault in advised memory reclaims and compacts directly. A storage server with a full page cache is the worst case.
- **First fix:** the advice was removed everywhere. [Its runs](../cost-per-call.md#huge-pages-for-the-heap) had shown no gain at a fixed rate.
- **Cost:** those runs saved 12 to 24% of the CPU time in a closed loop, on a loaded machine and a growing heap. At full size and a fixed rate, [new processes took 15% more CPU time, and had about twice the p99](../full-size-time.md#after). A kernel in the mode `always` still uses huge pages.

## Question for a small cluster

Do huge pages halve the p99 in alternating runs, in which role, and also in a process that is minutes old? And what keeps the bound on name changes at its floor?
One shared machine cannot show a p99. 3 metadata, 12 storage and 6 client machines at 20,000/s load each metadata server about as the full size does.

## Result

Three alternating pairs, at 20,000/s for 30 s and twice at 18,000/s for 60 s, each after 30 s of warm-up. Every process had the advice, or none. I lost the results of a fourth run with the advice; its partner had a p99 of 106 ms.

| | Without | With the advice |
| --- | --- | --- |
| p50, ms | 27.0 / 24.2 / 23.0 | 27.2 / 23.4 / 22.9 |
| p99, ms | 158 / 64 / 310 | 115 / 56 / 212 |
| CPU µs per mutation: `bench` | 713 / 755 / 759 | 632 / 678 / 655 |
| Metadata | 248 / 283 / 263 | 229 / 264 / 229 |
| Storage | 455 / 482 / 480 | 438 / 464 / 455 |

**The gain in CPU time repeats at a fixed rate:** 10 to 14% in `bench`, 7 to 13% in metadata servers, and 4 to 5% in storage servers. The p99 is lower in each pair, but far less than it varies between pairs, so the factor of two is not confirmed.
Both p99s of the last pair come from a handover by a machine that had lost over half of its CPU time to its host. No process was older than 100 s.

**The stall is real, and short.** On five machines of 16 GiB with a full page cache, a program touched 3 GiB of new memory, twice each. About 900 to 1,600 of its 1,536 advised faults compacted directly. They took about 1 ms on average,
and the longest of a run 8 to 27 ms, against 1 to 20 without the advice. A machine with months of fragmentation may be worse.

So metadata servers and `bench` have the advice again, as in the fourth release, and storage servers stay without it. `bench`'s gain is not one for programs that use the SDK.
