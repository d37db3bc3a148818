# Cached maps

## Problem

A write to an uncached block took four sequential steps, and a read two, because only a lookup could name the block's version. Lookups were the
metadata servers' most frequent request. [The speculative read](speculative-read.md) removed them, but needed an index by block and exposed
uncommitted data.

## Design

The client keeps the extents of each 4 MiB region that it wrote or looked up. A write fetches by them, and the commit check validates its read set.
A read fetches by them while its lookup is in flight, and keeps the result only if the lookup names the same versions. Servers are unchanged.

- **A region is loaded in the background at its second miss.** A single access to a huge file then costs no more than before.
- **Trust follows outcomes, not generations.** A conflict, or a lookup that contradicts the cache, suspends the region until four lookups
  agree with it. My first plan was to drop a file's maps at any foreign generation. But a client's own concurrent commits look foreign, and a
  log's appends would void its unchanged interior. The four is an estimate of a conflict's cost, and was not tuned.
- **A conflict reply carries no entries.** After a conflict the client joins the file's queue, whose grant has them.
- **A discarded speculation clears the caller's buffer**, which could otherwise keep bytes that a truncate had removed.

## What failed

The first version ignored a lookup that one of the client's commits had overtaken. A client that writes continuously overtakes its loads: a test of
100 writes made up to 7 lookups where 4 suffice. The load is now kept, with the overtaking commits applied on top.

## Measured

`mixed`, 512 clients, closed loop, 20 s, `relay_rate = 200`, on an otherwise idle VM with 32 AMD EPYC vCPUs. `841111b` and `ef170e2` alternated, each
on a new cluster. No run had an error or a wrong answer.

| | Before | Cached maps |
| --- | --- | --- |
| Lookups per mutation, 0.5 of them for reads | 1.09 | 0.64 |
| Sequential steps of a small write; of a read | 3.34; 1.74 | 2.81; 1.36 |
| Client messages per mutation | 10.1-10.2 | 9.2 |
| Commits; gets per mutation | 0.97; 1.00-1.02 | 0.97; 1.01 |
| Mutations/s | 14,623 / 20,513 / 20,023 | 18,451 / 18,940 / 19,855 |
| Steal time, % | 5.7 / 0.6 / 0.7 | 3.9 / 5.4 / 0.7 |

Mispredictions add no measurable commits or gets. **The rate on one machine did not move**: the only pair with equal steal time is within 1%. I had
expected the 10-21% of the speculative read. The change is kept for its steps and messages, which count at a distance and on separate machines.
