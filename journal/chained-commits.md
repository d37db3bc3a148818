# Chained commits

**Built, measured and removed.** Commit 81db6a4f has the code, its tests with a forwarder that lies, drops, delays and repeats, and the changes of the docs.

## Problem

A nearby client's small write made a put and then a commit, each a call of its own on one of thousands of connections. A program with the same messages and no logic
was 1.15 times as fast when the storage server passed the commit on. [An earlier prototype](coordinator.md) had gained -1 to 8%, but servers then spent a goroutine on each request.

## Design

The put of a commit's only fragment carries the commit. The forwarder passes it to the shard's leader once two copies are durable, and returns the reply with the receipts.

The earlier prototype had the shard verify two receipts, which needs keys between all storage and metadata servers, and a digest of the blocks in the commit. **The shard needs
to verify none.** It never has: the client vouches for its put. And the client already knows each peer's receipt before it sends. So it seals the commit for the leader, and sends the tag only
masked with each expected receipt. The forwarder can complete the commit only with a peer's receipt, and claims its own copy as it did before. The shard sees an ordinary commit.

| Trap | Answer |
| --- | --- |
| The forwarder alters the commit, or invents a reply | Both are sealed under a key that the client has fetched from the leader. The reply is bound to the request's tag. |
| It reads them, which only metadata servers could | Hence a cipher, and not a MAC. It still learns their sizes. |
| One receipt gives the tag, and the tag the other receipt | The mask is a digest of the receipt. |
| It delivers the commit and reports a failure | Nothing that it says ends the operation. The client completes the put itself, and sends the same commit under the same operation ID. |
| The put then fails | The operation counts as sent, so the client aborts it to learn the outcome. |
| It delivers late or twice, and returns the first reply | Any request could already arrive late or twice. A conflict leaves the operation pending, and unconfirmed read leases are dropped. |
| Revocation, roles, key epochs, the file audit, limits, read leases | The leader admits the opened request through the code for a forwarded call, under the client's identity, when it arrives. |
| A key outlives a leader's process or certificate | It is used only while the connection on which it came is open. |
| The group moves | A receipt binds the placement epoch, which the commit names. The client's own commit has the epoch of its last put. |
| A slow shard looks like a hung forwarder | The forwarder gives up after 50 to 150 ms and returns the receipts, before the client would at 200. |
| That doubles the commits of an overloaded shard | The next 32 commits are not chained. A pause of 10 s would have bounded nothing for a slow client, and cost a fast one most of the gain. |
| A silent leader is detected later | The client pings it from 50 ms on, which is earlier than after a commit of its own. |
| A combiner's reply carries megabytes, and its lease watches the put and the commit separately | No commit under a lease is chained. |
| I4 | Whether a commit is chained depends on its blocks, and its size is what it was. |

## Measured

`mixed` has 512 clients, on 3 metadata and 6 storage servers, without compaction. Each cell has the figure without and with chaining.

**Alternating builds** of the first prototype, which chained commits under a lease too, on an otherwise idle VM with 32 AMD EPYC vCPUs. The host delayed the first run without chaining.

| | Pair 1 | Pair 2 | Pair 3 |
| --- | --- | --- | --- |
| Closed loop, mutations/s | 17,129 / 25,261 | 19,720 / 23,272 | 21,343 / 19,285 |
| 14,000/s: p50, ms | 23.3 / 8.2 | 6.2 / 6.8 | 7.1 / 8.0 |
| Its p99 | 116 / 28 | 24 / 27 | 26 / 33 |
| Its CPU µs: client | 476 / 417 | 472 / 438 | 480 / 420 |
| Metadata | 301 / 305 | 310 / 314 | 310 / 303 |
| Storage | 438 / 417 | 400 / 423 | 397 / 421 |
| A lone write, p50 ms | 2.32 / 2.38 | 1.99 / 2.24 | 2.19 / 2.08 |

The medians' ratio of 1.18 was within the noise. So a throwaway build **chained only in odd seconds**, and I compared the medians of `bench --timeline` within one run of 6 to 16 s. On the same kind of VM:

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Closed loop, mutations/s | 22,495 / 23,728 | 24,489 / 24,863 | 27,423 / 26,334 |
| 14,000/s: p99, ms | 40 / 37 | 23 / 22 | 23 / 24 |
| A lone write, p50 ms | 2.01 / 2.01 | 2.02 / 1.93 | 2.24 / 2.25 |

**Those runs chained only about 30% of the commits in the closed loop, and half at the fixed rate.** The probable cause is that the client required three servers that had not been late, which hedged reads mark. I changed that,
and **did not repeat them on that VM**. On 12 vCPUs of a busy Intel VM, the first and last runs chained 80 to 90% of the commits:

| | Without / with |
| --- | --- |
| Closed loop, mutations/s, in three runs of successive builds | 11,968 / 13,345; 9,896 / 11,679; 10,413 / 11,739 |
| The last build, with `GOMAXPROCS=8` for `bench` instead of 3/8 of the CPUs | 13,162 / 13,656 |
| p50 and p99 in ms, at 7,000/s; at 6,000/s | 8.4 and 52 / 10.2 and 66; 6.6 and 40 / 7.0 and 33 |
| A lone write, p50 ms | 1.64 / 1.51 |

I took the first row's 11 to 18% for a win, and finished the design on it. The second row suggests that most of it was the load generator's limit of processors, which real clients do not share.

The metadata servers gained nothing, although I had expected batches: 14,000/s over 18 connections is one commit per 1.3 ms on each, and 80 storage servers would have 400. The lone write still has
the same number of messages in sequence, because on a LAN the forwarder is no nearer to the leader than the client is.

## What it costs

- A client that is cut off or canceled during the put gets "outcome unknown", where the failure was definite. The window was the commit's round trip, and now includes the put.
- A forwarder that has lost its route to the leader delays one commit by up to 150 ms. After that it knows, and returns the receipts at once.
- A leader that clients cannot reach no longer notices those that only write, because their writes succeed. The test of its handover now uses writes of two fragments.
- Storage servers learn the sizes of commits and replies, and so which were refused.

An existing test found a bug: a put that timed out was followed by an abort with a whole timeout of its own. That abort now has 0.5 s. `blindfs chaos` was not run on the prototype.

## It does not replace the relay

The plan was to delete the relay's puts. Round trips at 30 ms, on the virtual clock, with connections open and keys cached:

| | Write or truncate | The same, cached | Append | Append, cached |
| --- | --- | --- | --- | --- |
| Neither | 3 | 2 | 4 | 2 |
| Chained | 2 | 1 | 4 | 1 |
| Relay | 2 | 1 | 2 | 1 |

The relay also takes commits of several fragments or under a lease, and serves a client that reaches no storage quorum. A laptop would need a connection and a key for each
of 80 storage servers, and closes them after 90 s. So the prototype chains a distant client only if the relay is off.

## At a round trip of 3 ms

The full-size run suggested another look, because a small write there takes 3.06 steps. But a step is not a unit of time. In one-way hops, a write takes 2 for its get, 4 for
a forwarded put and 4 for its commit with the Raft round. Chaining replaces two hops through the client by two through the forwarder, so it also takes 10. Three direct copies take 8.

The builds were 81db6a4f, its parent, and that parent with `shouldForward` returning false. `mixed` had 100 clients, 600 mutations/s and `--data-size 32M`, on 3 metadata and 6 storage servers.

| | Forwarded | Chained | Direct |
| --- | --- | --- | --- |
| Steps of a small write; its client's messages | 3.03; 6.1 | 2.03; 4.1 | 3.03; 10.1 |
| Virtual clock, 1 to 2 ms per hop and 0.5 ms per sync: its p50 and p99, ms | 15.9; 20.6 | 15.9; 20.7 | 13.2; 17.6 |
| The p99 of all mutations there | 32.3 | 32.0 | 26.4 |
| Processes on 4 busy cores, 1.5 ms per hop, alternating: its p50 | 23.7 / 24.1 / 31.1 | 23.0 / 20.7 / 23.5 | 22.2 / 18.2 / 17.8 |
| That p50 divided by the p50 of the run's reads, which no variant changes | 1.96 / 1.98 / 1.91 | 1.97 / 2.05 / 1.94 | 1.64 / 1.65 / 1.68 |

The machine's noise was as large as the differences, which the last row removes. **Chaining lowers the count of steps and saves no time.** Direct copies save a sixth, and lower no count.

## Decision

Removed. It saves the clients a tenth of their CPU time, and costs the storage servers, whose executors are the busiest, 6% in the two undisturbed pairs. It lowers no p99, does not halve the lone write, gives distant clients
nothing, and adds 460 lines without deleting any. It saves time only for a client that is farther from the servers than they are from each other. So it deserves another look for clients 2 to 10 ms
outside the servers' network, which the relay does not serve, or as the relay's successor if distant clients overload the metadata servers. Neither was measured.
