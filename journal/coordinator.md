# A storage replica that coordinates the write

## Problem

On [separate machines](scale.md) the metadata servers' cost per request limits the cluster, and [the relay](relay.md) adds to it. The
rival design sends blocks and commit to one storage replica, which replicates the blocks and forwards commits in batches. It had
been rejected by reasoning alone. The hope was that its batches would lift that limit.

## The prototype

Commit `383164a`, selected by `PROTOTYPE=coordinator`, with its scripts in `experiments/`. It is in the history, but not in the tree.

A storage server must not be able to forge anything, so each client and storage server shares a key with the metadata servers. The
client authenticates its commit and a SHA-256 digest of each fragment. Each replica's receipt covers the digest of what it stored. The
leader checks the commit, two receipts and the client's role, and authenticates the verdict. That is 4 digests and 9 HMACs for one
block, which take 3.0 and 0.9 µs each in a microbenchmark: 20 µs over all nodes. After any failure the client fans out under the same operation ID.

A coordinator sends a batch to a metadata server as soon as an interval has passed since its last one. The prototype lacks a stored
root of the keys, proof for the other replicas that a client authorized the put, and hedging. It ran without faults or forgeries.

## Method

Every variant is one binary, which predates the work on [wakeups](wakeups.md). `bench` verified every answer. Combined batches take the relay in all variants. "Speculative" is the [speculative read](speculative-read.md). Requests
are lookups, commits, submissions and batches at all metadata servers. Segments are the TCP segments that those servers send and receive, from
`ss`, without those among themselves. Both are per mutation, and include the half read that `mixed` makes for each.

The LAN is loopback on an otherwise idle guest with 32 vCPUs, with 3 metadata and 6 storage servers. The distant link is two network
namespaces joined by TUN devices: 30 ms, 50 Mbit/s each way, a drop-tail queue of 100 ms, MTU 1,500, BBR. Its runs shared 6 busy
vCPUs with other work, which adds a few milliseconds to each round trip. Variants alternated, in runs of 3 to 5 s.

## Measured on a LAN

`mixed`, 512 clients, closed loop, a new cluster for each run, an interval of 1 ms. The host was contended during the first round. The last three
columns are from the third.

| | Mutations/s | CPU, µs: client + metadata + storage | Requests | Segments |
| --- | --- | --- | --- | --- |
| Client fans out | 12,827 / 17,954 / 17,760 | 564 + 360 + 405 | 2.45 | 6.0 |
| Relay | 18,969 / 22,055 / 21,032 | 296 + 493 + 292 | 2.50 | 10.7 |
| Coordinator | 13,834 / 18,705 / 17,572 | 411 + 371 + 525 | 1.95 | 5.4 |
| Speculative, client fans out | 15,469 / 21,551 / 19,474 | 480 + 314 + 387 | 1.72 | 4.6 |
| Speculative and coordinator | 18,244 / 20,297 / 20,606 | 336 + 304 + 474 | 1.21 | 3.7 |

Raft adds 3.5 to 4.5 segments to each row. The coordinator alone gains between -1% and 8%. It halves the commit requests, but 1.3 lookups
remain. A lone writer loses by the extra hop: p50 was 2.7 and 3.0 ms, against 2.6 and 2.7 fanning out and 2.3 and 2.6 relayed (two runs of 1 s).

## Measured at 30 ms

| | Small write, p50 ms | Cached truncate, p50 ms | `mixed`, 16 clients, mutations/s | Its segments |
| --- | --- | --- | --- | --- |
| Client fans out | 144 / 119 / 143 | 74 / 66 / 67 | 92 / 91 / 92 | 12 |
| Relay | 76 / 69 / 72 | 39 / 36 / 36 | 173 / 171 / 170 | 31 |
| Coordinator | 108 / 108 / 101 | 38 / 35 / 35 | 123 / 124 / 122 | 11 |
| Speculative, client fans out | 113 / 108 / 98 | not run | 119 / 121 / 119 | 9 |
| Speculative and coordinator | 70 / 74 / 69 | not run | 166 / 171 / 169 | 8 |

Each prototype saves one round trip. Together they equal the relay, with a quarter of its segments.

**Large writes are the coordinator's one clear gain.** The relay ends at 256 KiB, so a laptop uploads anything larger three times. One
writer of 1 MiB pieces made 1.5 / 1.5 / 1.5 MiB/s fanning out, and 3.3 / 3.4 / 3.4 through a coordinator. The link carries 5.6.

## How much 80 storage servers would batch

80 storage and 5 metadata servers form 400 pairs, and a batch belongs to one pair. With Poisson arrivals at rate r per pair and an interval T, a
batch has rT + exp(-rT) commits. I checked that on one metadata and three storage servers, at the same rates per pair, with one run for each cell.

| Commits per batch: calculated (measured) | T = 1 ms | 5 ms | 10 ms |
| --- | --- | --- | --- |
| 40,000/s, which is 100 per pair | 1.00 (1.01) | 1.11 (1.14) | 1.37 (1.39) |
| 200,000/s, which is 500 per pair | 1.11 (1.23) | 2.58 (2.9) | 5.0 (5.3) |

So the batches of 2 on the LAN come from having only 18 pairs. `mixed` at 100 mutations/s per pair, on 3 metadata and 3 storage servers, three runs:

| | Requests | Segments |
| --- | --- | --- |
| Client fans out | 2.41-2.44 | 7.5-7.6 |
| Coordinator, no interval | 2.41-2.42 | 7.4-7.8 |
| Coordinator, 5 ms | 2.29-2.33 | 6.6-6.8 |
| Speculative, client fans out | 1.71-1.72 | 5.6-5.8 |

One run at that rate per pair with 5 metadata and 16 storage servers, on the contended host, showed no gain for either coordinator. The relay had
16.3 segments there, against 6.7 fanning out.

Calculated for 80 servers and an interval of 5 ms: at 40,000/s the coordinator removes 4% of the requests and adds 1.1 ms to a write. At 200,000/s it
removes 25% and adds 2.4 ms. Nothing here ran on separate machines.

## Decision

The coordinator is not adopted. At the customer's rate it barely batches, it costs the storage servers 24-30% more CPU time in the two quiet rounds, and it needs a second
system of keys. The hope failed for two reasons: the traffic is spread over too many pairs, and commits are only 40% of the requests.

Two parts deserve another look:

- **A replica that passes on large puts** would more than double a laptop's upload rate. It needs no forwarded commits. It does need receipts that the
  client can verify, the client's authorization at the second hop, and a fallback for a slow first replica.
- **Fewer pairs**, only reasoned about. If each storage server forwarded to one metadata server, 40,000/s would batch as 200,000/s does above. But
  half of the placement groups would have no replica with the right leader, and would need another hop.
