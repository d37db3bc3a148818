# Connections to storage servers, and slow servers

## Problem

At full size, clients opened a storage connection for every 17 mutations, each inside a call. A client of `mixed` uses a dozen of the 80 servers often and the others about once in 100 s, and closed a connection after 90 s.

By reading, a first call takes three round trips: TCP, TLS and the request. If the server has not cached the device's role, it asks the cluster group, which adds one and a read round: up to six in all.
A handshake also took 1.3 ms of a client's CPU time. A small put never waited for its receipt keys, which I had suspected.

A server that was late was avoided for 1 s, in which such a client hardly calls it again. One that answered a put within 50 ms was never avoided.

## Design

| Change | Why this way |
| --- | --- |
| A get of up to 8 blocks prefers a replica that has answered on its connection | It then waits for a handshake only if all three are new. |
| It sends a copy to each replica without a connection, and discards the answer | The put that follows finds them ready. A plain dial would leave the server's access check in that put. A client whose last read was over 5.6 s ago opens none. |
| Connections stay while they are no more than the calls of the last 90 s | Those calls could have opened as many, so the bound per client is unchanged. Idle clients make none, and close everything as before. |
| An answer that takes longer than the hedge delay makes its server the last choice for 500 times that latency, at most 30 s | Up to 60 ms, finding it slow again then takes at most 0.2% of the time. It covers gets and forwarders. The third copy of a [direct put](direct-puts.md) finds a slow server at no cost. |

Clients 10 ms or more away, and larger transfers, choose their servers as before. The hedge delay is unchanged, so an overload gets no more copies.

## Measured

On 5 metadata and 80 storage servers, processes of one run, in ms, with the prototype fe95c123. It closed no connection, and ranked by a smoothed delay, which I replaced by the penalty because that needs no lock to read.

| Run | Option, all with direct puts | Mutation, p50 | Mean get | Mean put | Mean wait for handshakes |
| --- | --- | --- | --- | --- | --- |
| 20,000/s | Neither | 29.0 | 5.6 | 7.3 | 0.7 |
| | **Connections and ranking** | 27.6 | 4.6 | 6.8 | 0.3 |
| 28,000/s | The same | 32.3 | 4.6 | 7.4 | 0.1 |
| | Also dialling every server, one per four gets | 32.3 | 4.5 | 7.1 | 0 |

No run separated the connections from the ranking. Dialling every server gained nothing, and would not scale to 1,000.

Until a client has all its connections, handshakes still cost CPU time: one run of the prototype made 0.2 dials per mutation, with 16% of a client process's CPU time.

With 3 ms between the processes of one machine, one of 16 storage servers was stopped for 60 ms of each 80. The p99 of `mixed` at 300/s was 49 / 43 / 42 ms before, and 29 / 31 / 22 with these changes and direct puts.
On the virtual clock, a reader that makes 5 gets/s meets a replica that is 40 ms slower in at most 5 of 500.

**I first took an overtaken get's latency at the moment that the hedge won.** That is the hedge delay, however slow the server is, and 28 of the 500 were slow. The late answer now supplies it.

## Not built

- **Earlier hedges.** With the changes above, the slowest 1% of mutations spent 7 to 8 ms in gets and 10 in puts, against 95 to 136 in commits.
- **A shorter first call.** TCP Fast Open needs a system setting on each server, and crypto/tls has no early data over TCP.
- **Fewer packets.** A third of a client's are [acknowledgements of responses](packets.md). Its next request on that connection follows after 110 ms or more, and Linux delays one by about 40.
  Pings are one per 50 calls, or 2% of the packets, and writes are split only during a handshake (both by reading). So this target is missed, and direct puts add five packets.
