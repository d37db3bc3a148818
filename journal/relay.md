# Who moves the blocks: the client, a storage replica or the shard leader

## Problem

An uncached small write took four round trips: map, block, put, commit. At 30 ms that is 120 ms. On a LAN the same write
made six calls on connections that each carried one call at a time, and the profile showed system calls, futex and the
scheduler as about half of all CPU time.

## Options

1. **The client fans out** (the baseline). Needed anyway for large writes.
2. **A storage replica coordinates and forwards the commit; reads take the newest stored version speculatively.** Only
   reasoned about at first, and [built later](#the-rival-built-later). Integrity must hold against storage servers, so commits, replies and the other replicas' receipts would each need
   end-to-end authentication, and roles would have to be delegated. The speculative read needs an index by block, where
   storage has one by write ID, and a small write into a 1 MiB fragment makes "newest" a scan. A read would still need a
   second request to validate the version.
3. **The shard leader relays.** A lookup returns the blocks with the map, and a commit carries its blocks, which the leader
   puts before it proposes. The leader is already trusted for order and has already authorized the request, so there is no
   new cryptography, and the blocks never enter the Raft log. It gets the round trips of option 2 and of the speculative
   read, and the data it returns is committed. Its weakness is that 5 servers carry data meant for 80.

## Measured

Round trips at 30 ms, counted on the virtual clock by `TestRoundTripsOfADistantClient`:

| | Read | Write or truncate | The same, cached | Append | Append, cached |
| --- | --- | --- | --- | --- | --- |
| Client fans out | 2 | 4 | 2 | 4 | 2 |
| Relay | 1 | 2 | 1 | 2 | 1 |

The lookup half saves one round trip of an uncached write and the commit half the other. The upload falls from three copies
to one.

On one idle guest with 32 vCPUs (3 metadata and 6 storage servers), three alternating runs of 4 s:

| | `mixed`, 512 clients, mutations/s | CPU per mutation, µs: client + metadata + storage (last run) | One writer, p50 ms |
| --- | --- | --- | --- |
| Client fans out | 11,701 / 19,644 / 20,403 | 504 + 299 + 376 | 2.48 / 2.25 / 2.05 |
| Relay | 13,157 / 21,733 / 24,092 | 261 + 428 + 297 | 2.48 / 2.31 / 2.04 |

I expected nearly 2x on the LAN from the count of unbatched calls, 6.5 against 2.3 per mutation. It gave 11-18%. The
calls did not disappear but moved, and the 18 connections between metadata and storage servers batch only a little while
any CPU is free. A lone writer gains nothing: the extra hop costs what the saved call did.

## Decision

Both stay, because neither wins everywhere. A client whose round trip is 5 ms or more is always relayed. Nearby clients are
relayed within a budget per server (`relay_rate`), and a declined client goes direct for 5 s. The relay is never needed for
correctness: after 200 ms without a block, or 500 ms without a quorum, the client does the transfer itself.

Two smaller changes came with it and were not timed by themselves. The lookup for a write's base skips the Raft read,
because the commit check validates the base anyway. The leader keeps the last 4,096 relayed edge blocks, so a grant on a
busy log needs no storage read.

Runs on separate machines later lowered the budget there, and gave distant clients one too: see [scale](scale.md).

## The rival, built later

Option 2 has two halves, which were prototyped and measured beside the other options, on a LAN and over TCP at 30 ms. Together they equal the relay at
30 ms (166-171 mutations/s against 170-173), and are 2-8% slower on one machine. [The coordinator](coordinator.md) alone gains only for large writes
from a slow link. [The speculative read](speculative-read.md) beats the client's own lookup, if its index is free. The relay's cost showed too: it
nearly doubles the metadata servers' TCP segments outside Raft, and multiplies them by 2.6 with an MTU of 1,500.

## A feedback loop that I built in

"Distant" first used the smoothed ping time. On separate machines an overloaded leader answered pings in more than 5 ms, so
every client exempted itself from the budget just when the budget was needed. It now uses the connection's shortest round
trip, and `TestSlowRepliesDoNotExemptAClientFromTheRelayBudget` fails with the old rule.

## Budgets removed

The budgets had three faults. A client's path depended on the load, so a distant one lost its round-trip counts above 2,000 requests/s
per server. Nearby clients alternated between two paths every 5 s. And the default differed on loopback, so figures from one machine
measured a path that real clusters hardly used.

One rule replaced the two budgets, two pauses and two defaults: a small transfer is relayed if the client is distant, or if it is a
combiner's batch. A failure affects only the transaction that met it. `relay_rate = -1` still turns the relay off; clients learn that
when they connect, since finding out at each commit cost a distant client one more round trip.

Relaying every small commit that changes the edge, at any distance, would have needed no notion of distance. It was not chosen: on
separate machines the metadata servers' network is nearly as saturated as the clients', and the table above shows no gain for a lone writer.

Nearby clients of the first release still ask for the relay. Without a budget all their blocks would pass through the metadata servers, which
[halves the rate](scale.md), so every reply tells them to go direct.
