# The client's block cache

## Problem

A small write to a cached block is one call. Any other needs a lookup and a get first. I expected stale cache entries to be the
larger loss, because a conflict reply carries no state and the write then goes through the file's queue. So I counted the path of
each of 25,000 mutations of `mixed`, with 256 clients whose caches held 64 blocks:

| Path | Share |
| --- | --- |
| Write: lookup, commit | 64% |
| Write: commit from the cache | 20% |
| Append: submission, and its own commit | 8% |
| Append: submission, applied by another client | 4% |
| Truncate: lookup, commit | 2% |
| Any kind: a commit that conflicts, a submission and a second commit | 1.3% |
| The same after a redirect | 0.5% |

State in the conflict reply would save one call in 1.3% of the mutations, so I did not build it. Misses are fifty times as common.

## Options

A throwaway model of one client of `mixed`, with 64 blocks of cache and 1,500 operations, gave these shares of operations that found
all their blocks:

| Policy | Writes | Reads |
| --- | --- | --- |
| LRU | 25% | 20% |
| 2Q, with every access counted | 22% | 18% |
| 2Q, with one access counted per operation | 35% | 28% |
| The same, with a tenth and not a quarter for new blocks | 37% | 29% |

The obvious replacement of one library type by another is worse than LRU. A write adds its block after the lookup and again after the
commit, so every block looks popular at once.

## Decision

2Q, where only an operation's first access counts. New blocks keep a quarter of the cache, because a program that reads a block and then
writes it needs that room. The cache remembers as many evicted keys as it holds blocks, so that a new working set that fits displaces the old.

On a real cluster, with 32 clients and about 500 mutations each from a cold cache, one run each:

| Calls per mutation | LRU | 2Q |
| --- | --- | --- |
| Lookups, those of reads included | 1.20 | 1.14 |
| Gets | 1.07 | 0.99 |
| Commits | 1.04 | 1.04 |

So keeping popular blocks longer did not add conflicts. The change in CPU time was below the noise of the machine.

The cache also stopped copying the blocks of a write that has no interior block. That removes one of a small write's 4 KiB allocations;
I did not time it.

## Not built

In a profile, opening the sealed length took 4% of a client's CPU time, the LRU 4% and choosing the relay mode 2.5%. Key derivation did
not appear, because keys are cached per file. Clients use under a quarter of the total, so removing any of these would gain less than 1%.
