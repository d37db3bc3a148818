# The steps of each operation

## Problem

At full size a small write took 3.06 sequential steps against a target of 2.3, and the p99 of `mixed` was 86 ms against 43. That run did not show which paths the steps, or the slowest 1%, belong to.

**The p99 fell by 7 to 13% on the virtual clock. The steps did not fall.**

## Method

`mixed` ran like one process of the full-size run: 100 clients, 600 mutations/s, `--data-size 32M`. That gives each client about 80 blocks of its own files, and a cache of 5.
A throwaway build logged the calls of each mutation. Real processes with a delay gave the same counts, but the machine was too busy for their times.
So times are from `bench.Run` on a `simcluster`, with 1.5 to 4.5 ms per hop, 0.5 ms per sync and direct puts, for 30 or 40 s. It has no CPU time and no slow machine.

## The paths before

A get, lookup, submission or direct put is one round trip, and a commit two.

| Path | Share of the mutations | p50, ms | Share of the slowest 1% |
| --- | --- | --- | --- |
| Write: put, commit | 7.8% | 19 | 0 |
| Write: get, put, commit | 66.8% | 25 | 0 |
| Write to a shared file: a lookup first | 9.9% | 31 | 0 |
| Write: a conflict on a cached or predicted base, then the queue | 0.25% | 51 to 58 | 25% |
| Write: a conflict despite a lookup | 0.1% | 62 | 9% |
| Append or truncate under its own lease: submission, get, put, commit | 11.0% | 31, or 25 in a hole | 0 |
| The same through a combiner that its client knows | 0.8% | 28 | 3% |
| Through one that must be announced first | 3.2% | 35 | 57% |

So the 0.61 lookups per mutation are 0.5 for reads and 0.1 for writes to shared files. Of the 1.34 gets, writes make 0.76, reads about 0.47, and appends and truncates 0.11.
Two adjacent blocks share a get. Optimistic appends were too rare to list, because the cache has long lost the edge block.

## Kept

**Lookups test the predictions** (20df1510). A client learned only from conflicts that a file's cached map is often stale: it needed two to stop predicting, and risked another after each suspension.
Now the first two replies that show another writer suspend the predictions. The lookups that follow are compared with the cached map, and predictions resume once fewer than one in nine would have failed.
So writers of separate blocks return to commits without a lookup. Conflicts on a predicted base fell below 0.025% of the mutations, for 0.007 more lookups per mutation.

**The candidate is announced to its first waiter** (7ce52802). That client used to learn the combiner's ID only after the candidate's commit, and its sealed copy then needed a round trip.
It now seals during that commit, whose reply carries the copy. If the commit fails, the copy is wasted. So this needs a queue of exactly two, and uses only an operation's first two copies.

| Three seeds, ms | Before | The first change | Both |
| --- | --- | --- | --- |
| p99 of all mutations | 45.7 / 42.0 / 41.2 | - / 40.0 / 39.1 | 39.9 / 39.1 / 38.2 |
| p99 of appends | 53.1 / 53.2 / 53.8 | - / 52.5 / 53.5 | 50.4 / 49.4 / 49.6 |
| p50 of all mutations | 26.0 / 26.0 / 25.9 | - / 26.0 / 25.9 | 26.0 / 26.0 / 25.9 |

One run's output was lost. A longer pair with its seed gave 44.2 and 41.2 without and with the first change.
The rate of `shared-log` with 2 and 20 clients did not move. With 15 ms per hop, neither did those of `shared-log`, `mixed` and `small-write` (one run each).

## Not kept

| Option | Finding |
| --- | --- |
| [Chained commits](chained-commits.md#at-a-round-trip-of-3-ms) | 2.03 steps per write, in the same time |
| A predicted get beside the lookup of a write to a shared file | A third of those predictions are right, so it would waste two gets for each step that it saves. Counted, not built. |
| An idle combiner stays for 1 s instead of 0.2 | The p99 goes from 41.0 to 38.5 alone, and from 39.7 to 38.2 beside the early announcement. But the metadata servers get 1.7% more requests, and the period in which an idle combiner's crash blocks its file is five times as long. |
| A block cache that admits by frequency | See below. |

The first two of the following were rejected for their load, and the last for its risk. None was built.

- **A grant that carries the edge block** saves a get on a tenth of the mutations. The commit would have to bring the block, which adds about 1 kB per mutation to the metadata servers' 4.
- **Receipts sent to the leader**, beside the client's commit, would make a write 7 hops instead of 8. Each commit would reach the leader as three or four messages.
- **Granting the next batch while a commit is in its Raft round** halves the serial part of a log, and needs two leases and two operation slots per combiner.
  At full size the p99 of all mutations was 1.11 to 1.17 times that of writes, and 1.23 times at saturation. That bounds the gain of any change to the queue.

### The block cache

A throwaway model of one client gave these shares of writes that find their blocks:

| Policy | Cache of 5 blocks | 64 | 512 |
| --- | --- | --- | --- |
| Today's 2Q | 11% | 39% | 55% |
| Admission by the time of the third-last use | 16% | 42% | 56% |
| Admission by aged counts, as in TinyLFU | 21% | 42% | 56% |

The best saves 0.1 steps per write, and only in a cache far below the default of 8,192 blocks. The second row needs three passes instead of two to adopt a new working set, and counts would need more.

## What stands in the way

A write to a block that is not cached needs its old plaintext before it can seal the new one, and a durable copy before it may commit. Those are three steps and four round trips.
2.3 steps need a hit rate of over 70%, which no policy reaches with a sixteenth of the data, or a format that stores a write as a patch. Patches would move the get from each write to the reads, and
need compaction. An aligned write of whole blocks cannot skip its get either, because servers would then learn its offset (I4).

## Wrong guesses

- I expected wasted optimistic appends and stale edge blocks, and found too few to list.
- I expected more lookups to be the price of fewer conflicts. Most writes to shared files already made one.
