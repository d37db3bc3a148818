# A map lookup before the block read, against the speculative read

## Problem

A client that fans out reads a block in two round trips: the map, then that version. Lookups are also the metadata servers' most frequent
request, 1.3 per mutation of `mixed`, and 0.7 of those only find the base of a write. [The relay](relay.md) saves the round trip, but not the request.

## The prototype

Commit `383164a`, which is in the history but not in the tree. A storage server returns the version of a block that was put last, committed or not.

- `PROTOTYPE=parallel`: each small lookup runs beside that read. The block goes into the cache, from which a read takes it only if the map
  names its write ID. Otherwise the client fetches the right version.
- `PROTOTYPE=speculative`: in addition, a write to a file that the client has seen, and that shows no other writer, makes no lookup. The commit's read set
  validates the block.

The storage server's index by block is an unbounded map in memory, so these figures are the design's best case.

## Measured

[The coordinator](coordinator.md) has the method and the full tables. In the first and last column, only combined batches take the relay.

| | Lookup first | Relay | Speculative |
| --- | --- | --- | --- |
| LAN, `mixed`, 512 clients, mutations/s | 12,827 / 17,954 / 17,760 | 18,969 / 22,055 / 21,032 | 15,469 / 21,551 / 19,474 |
| Its lookups per mutation | 1.30-1.32 | 1.30-1.34 | 0.57-0.59 |
| Its metadata segments per mutation, with Raft's | 10.0-10.3 | 13.3-14.3 | 8.2-8.9 |
| Its metadata CPU per mutation, µs | 444 / 356 / 360 | 521 / 470 / 493 | 329 / 293 / 314 |
| LAN, one writer, writes/s (two runs of 1 s) | 386 / 374 | 423 / 394 | 470 / 437 |
| LAN, one reader, reads/s (two runs of 1 s) | 1,136 / 1,219 | 1,148 / 1,159 | 1,645 / 1,723 |
| 30 ms, small write, p50 ms | 144 / 119 / 143 | 76 / 69 / 72 | 113 / 108 / 98 |
| 30 ms, random read, p50 ms | 66 / 68 / 64 | 36 / 34 / 36 | 36 / 32 / 35 |

A wrong guess costs a commit, but that did not show: commits per mutation were 0.94-0.98, against 0.97-0.98 with lookups. But only one file in 20
of `mixed` has several writers, and no client crashed and left an uncommitted version behind.

## Decision

It loses to the relay on one machine, and for distant writes. **It beats the lookup wherever the relay is over its budget, which is the normal case on separate
machines:** 10-21% more mutations, 30% fewer metadata requests and 12-20% fewer segments. Unlike a coordinator's batches, that does not depend on the number
of storage servers. If those counts set the limit there, it would rise by 14-43%. That is a calculation.

It is not shipped, because the prototype leaves out the hard part:

- **An index by block.** The [fragment index](fragment-index.md) is keyed by window and write ID, so finding one block means a scan of all the window's fragments,
  up to 256 and the superseded ones, and random write IDs do not tell which is newest. An entry per window would add an index write to each put. A bounded
  cache would miss on cold data, where a miss costs an extra round trip. Neither was measured, and either could use up the gain.
- **Key epochs.** The map says under which epoch a block must open, because a revoked member can seal under earlier ones. The prototype accepts only the current
  epoch, so older blocks always miss. The read set would have to carry the epoch.
- **Disclosure.** Today a reader needs a write ID from a map. With this request it could fetch blocks that never committed, or that a truncate has cut
  but garbage collection has not yet removed.
- Hedging, reports of damage, and the fault tests.
