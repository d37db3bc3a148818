# One upload

## Problem

A client sent each fragment to three servers. [An earlier prototype](coordinator.md) showed that this halves a laptop's upload rate. On separate
machines the clients' packet rate also limited the cluster: 6, 12 and 18 client machines made 27,700, 38,400 and 49,300 mutations/s.

## Design

One replica, the forwarder, passes the put to its peers, and replies when two copies are durable. It must be able neither to fake a quorum
nor to write in a client's name.

| Option | Verdict |
| --- | --- |
| Signed puts and receipts | Reasoned: several public-key operations per put. |
| Peers answer the client directly | Reasoned: it saves bytes, but half of the client's messages remain. |
| Keys issued by the metadata servers | Reasoned: a stored root key, with rotation, and more load on those servers. |
| **Each storage process derives a key per client from a random secret** | Nothing is stored. A client asks each server once, and again after its restart. |

A put costs three SHA-256 digests and ten short HMACs over all nodes. Forwarding has no retries: after any failure the client sends the missing
copies itself, so its worst case is the three uploads of before.

A fixed timeout cannot tell a hung forwarder from a slow link, where 1 MiB takes seconds. So a server sends a pong every 50 ms while a frame is
arriving, and a client pings every 50 ms once it has waited that long. Silence of 150 ms plus a round trip ends the wait. On the virtual clock, no put took
over 250 ms with a server paused, stopped, or cut off from the client or from its peers, and six concurrent puts of 1 MiB at 3 Mbit/s were uploaded once each.

## Measured

The latency of a lone put, median in ms, fan-out / forwarded. The two alternated put by put, in two runs. The machine had 32 vCPUs and a load
average above 100 from other work. The distant link is that of [the prototype](coordinator.md#method): 30 ms and 50 Mbit/s.

| Size | Loopback, 61 puts each | Second run | Distant, 21 puts each | Second run |
| --- | --- | --- | --- | --- |
| 4 KiB | 1.32 / 1.39 | 1.20 / 1.59 | 36.9 / 34.8 | 36.0 / 34.0 |
| 8 KiB | 1.33 / 1.77 | 1.32 / 1.49 | 39.9 / 38.0 | 37.2 / 36.2 |
| 32 KiB | 1.59 / 1.76 | 1.49 / 1.92 | 46.4 / 42.9 | 52.7 / 44.1 |
| 64 KiB | 2.50 / 2.53 | 2.43 / 2.81 | 58.9 / 48.7 | 63.4 / 48.6 |
| 256 KiB | 3.65 / 4.81 | 4.41 / 4.52 | 157 / 124 | 137 / 87 |
| 1 MiB | 8.94 / 10.7 | 8.93 / 9.81 | 548 / 236 | 556 / 313 |

On 5 metadata, 40 storage and 12 client machines, with one binary that had cached maps and forwarded either every put or none:

| | Fan-out | Forwarded |
| --- | --- | --- |
| `mixed`, 4,500 clients, closed loop, mutations/s | 45,500; 43,200 with a stall | 50,000; 49,500 |
| `mixed` at 20,000/s, p50 / p99 in ms, one run | 22.7 / 60 | 23.9 / 56 |
| `sequential-write`, 12 clients, MiB/s, one run | 368 | 234 |
| The same with 96 clients | 1,434 | 1,211 |

## Decision

Puts below 128 KiB are always forwarded. Larger ones are forwarded only by a client that is 5 ms or more away. Neither threshold was tuned. [Small puts later became direct](direct-puts.md) where the servers are far apart.

**My first default was the opposite**: forward from 32 KiB. I had reasoned that a small put has six messages either way, and only gains a hop. But four of
them move from the clients' saturated network to the storage servers', which had room. And a large put on a fast network loses, because the forwarder receives all of it
before it sends any. Forwarding in pieces might remove that loss and the test for distance. I did not try it.

The costs:

- A lone small put takes up to 0.4 ms longer on one machine.
- A hung server used to delay no put. It now delays those that it was to forward by about 200 ms, and each client then avoids it.
  A server that is slow but answers sooner is not avoided. Its effect on the p99 was not measured.
- A nearby client on a slow link, such as Wi-Fi, still uploads large fragments three times.

## A client that writes once a second

A small put does not wait for keys; it goes directly to the servers whose keys it lacks. `small-write` with uniform offsets and 16 clients took 2.92 sequential
steps and 5.96 client messages per write at 1 write/s each, against 3.06 and 6.16 at 50/s (one run each). So sessions, access checks and keys add no step
in steady state. A first connection still costs its handshakes, which that count leaves out.

CPU profiles of the first release on separate machines showed no hot spot in this code. A client spent 25% in the scheduler and 14% in system
calls, and a metadata server 19% in system calls and 25% applying entries. So I removed messages, and tuned nothing.

## Resends on live connections

A put or metadata request that a responsive server had held for a second was sent again, in case it was lost. [That fed overloads](overload.md), and no real connection
needs it: TCP retransmits, and TLS ends the connection at a gap. Only the simulated network lost a frame and carried on. It now resets the connection at the
next frame, at unchanged loss rates, so a loss fails every call in flight.

The resends are gone. A call of 20 s is executed once, where its test used to allow ten times, and a congested server gets one copy of even the first slow put. The gain
under real overload was not measured. Two repeats remain, because they are not about loss: a slow metadata call also asks other servers, in case its
leader was deposed, and a read that waits only for stalled replicas starts again under the latest map.

## A forwarder whose only peer hangs

On 80 storage servers, one paused server stalled some calls for 5.2 s. A client that lacks one server's receipt key sends that copy itself,
and names only the other peer. If that peer hangs, the forwarder withholds its answer for the 5 s of its own call, although its copy is durable.
The client gave up on it after 200 ms, but counted its request as in flight, and no longer resends those. Each change was sound alone.

The client now sends a late forwarder a direct put. `TestForwarderWithOneHungPeerDelaysPutBriefly` took 5 s on the virtual clock, and now at most 250 ms.
On 80 servers, two more hangs then caused no such stall.

Clients also stop forwarding while their puts take over 150 ms. That cost nothing measurable at saturation: 49,500, 52,600 and 52,000 mutations/s, against 49,300 and 52,100 with every small put forwarded.

## A fixed wait for the forwarder

A client waited for a forwarder that answered pings for three times its recent peak latency, so that congestion would not double the puts. But then one slow call
disarmed the timeout. `TestHungStorageServerDelaysWritesBriefly` runs nine faults after a fast write, one of 140 ms and one of 2 s. These are the longest writes of 100 KiB, in ms on the virtual clock:

| One server | Before | After |
| --- | --- | --- |
| Crashed, or its disk hangs | 8 / 8 / 8 | at most 8 |
| Paused, or cut off from the client in either direction | 206 / 206 / 206 | at most 206 |
| Cut off from its peers in either direction | 206 / 456 / 2,456 | at most 206 |
| Its disk hangs and one peer is unreachable | 206 / 456 / 2,356 | at most 206 |
| Its link carries 160 KiB/s | 806 / 1,006 / 1,204 | at most 206 |

I had expected the hung disk to be the problem. Alone it is none, because the two peers make the quorum. The throttled link was a surprise: its server reported progress, like that of a slow client.

A client cannot tell a congested forwarder from a hung one, so it no longer tries. It waits 200 ms, and **stops forwarding small puts while its peak latency exceeds 150 ms**. Three direct puts
cost the storage servers no more writes, and need no timeout. With servers that take 400 ms, 1 of 20 puts is doubled. The price is that a saturated cluster loses the gain of forwarding, which was 10%
above. I did not measure that again.

A client on a WAN differs, because its latency may be its own link's. It waits while the upload advances and then as long again, since a second upload would cost that much. It stops forwarding only
if a forwarder was also late in the last 10 s.

## Keys of a restarted server

A peer refuses a key of its previous process. The put still reached its quorum, and the third copy was left to repair, once per client. With many clients that write rarely, `status` stayed unhealthy for a minute.

The client now sends that copy itself. That alone passed `TestWritesAfterStorageRestartNeedNoRepair` only for a peer as near as the others: a farther one's refusal arrives after the
forwarder has answered. So a client also drops a key that is older than its connection to the server. Both remain, because a power loss resets no connection.
With real processes, 8 storage servers and 300 clients that made 100 writes/s in all, `status` was healthy 1 s after a restart, and in the ten polls that followed (one run).
