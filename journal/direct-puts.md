# Direct puts

## Problem

At full size a round trip takes 3 ms or more, and [the machines mostly wait](full-size-time.md). A [forwarded put](one-upload.md) takes four hops in sequence: to the forwarder,
to its peer, and back twice. It also waits for one chosen server, and the slowest of 80 took 43 ms per put where the median took 2. Three direct copies take two hops, and wait for any two servers.
Forwarding had been chosen on closed loops, in which the client machines' packets limited the rate.

## Options

fe95c123 has all three behind switches. In the hybrid, one server gets a plain copy, and another answers for its own and forwards the third. The client sends that one itself after the hedge delay.

On 5 metadata and 80 storage servers, each client machine ran one process per option in the same run. The hosts took 12 to 20% of the median machine's CPU time, and a slow metadata machine
decided the p99, so only the columns of one run compare. Times are in ms, medians over 24 processes.

| Run | Put | Mutation, p50 | Mean put | Put within the slowest 1% |
| --- | --- | --- | --- | --- |
| 20,000/s | Forwarded | 31.5 | 10.3 | 19 |
| | **Direct** | 29.0 | 7.3 | 10 |
| 28,000/s, with [early connections](storage-connections.md) | Direct | 32.3 | 7.1 to 7.4 | 10 to 11 |
| | Hybrid | 34.9 | 9.4 | 13 |

The hybrid needs two chosen servers, so it waits for the slower. Direct puts move packets from the storage servers (18.4 to 14.5 per mutation) to the clients (14.3 to 19.1).

On four cores of one machine, with 3 ms between all processes, three alternating runs each, with the early connections and before the limit of 8 blocks below:

| | Before | After |
| --- | --- | --- |
| `mixed` at 300/s on 16 storage servers, p50 | 21.2 / 19.6 / 19.6 | 16.1 / 15.6 / 15.8 |
| Its p99 | 36 / 29 / 32 | 28 / 26 / 38 |
| Its storage servers' CPU time per mutation, µs | 2,350 / 2,170 / 2,080 | 1,860 / 1,790 / 1,700 |
| A lone `small-write`, p50 | 19.3 / 18.9 / 18.2 | 14.9 / 15.6 / 15.0 |
| `small-files`, creations/s of 8 clients | 311 / 341 / 297 | 365 / 430 / 329 |

`random-read`, `shared-log` and the sequential workloads stayed within their spread, which was up to 25%. Without a delay, direct and forwarded puts tied: 2,310 to 2,390 mutations/s against 2,160 to 2,600,
with 4 to 26% more CPU time in the clients.

## When to send three copies

The gain is a round trip **between the servers**, which a client cannot observe. The cost is two more copies on its own link, whose rate it does not know either.

| Rule | Verdict |
| --- | --- |
| Direct on every LAN | Reasoned: a client on Wi-Fi, 3 ms from servers that are 0.2 ms apart, would gain nothing and upload three times as much. |
| Try both, and keep the faster | Reasoned: trials of 1% decide the p99, and a put's latency omits the third copy, which delays the commit behind it. |
| Infer the link's rate from the fastest put | Reasoned: that includes a sync, and one slow first sample would end the direct puts that could correct it. |
| **Each server reports its shortest round trip with its receipt key** | Chosen. A server of an earlier release reports none, so its puts are forwarded as before. |

A put is direct if all of these hold:

- The client has at most 8 blocks in flight, and two more copies of them take less than the reported round trip at 1 Gbit/s. So one machine, and a client with many concurrent puts, still forward.
  My first version had no limit of 8, and copied 180 KiB at 3 ms, which takes 30 ms more at 100 Mbit/s.
- Its own shortest round trip is below 10 ms, and at most twice the reported one.
- Its gets of one block average at most its shortest round trip plus the reported one. The first rule allowed 10 ms. At 40,000/s, with 294 clients on each machine, that raised their round trips to storage from
  3.3 to over 6 ms, and [the typical mutation was slower than with forwarding](full-size-time.md#after). With this rule those clients mostly forward, at 14.3 to 14.9 packets per mutation. The runs on one machine above had the first rule.

## Costs

- A client that is near a stretched cluster, but has a slow uplink, sends up to 64 KiB more per round trip. For one block, that outweighs 3 ms below about 20 Mbit/s (computed).
- A storage server that shares its machine with a metadata server reports the loopback's round trip, and gains nothing.
