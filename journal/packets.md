# Packets per mutation

## Problem

On separate machines [the rate followed the packets per mutation](scale.md#what-limits-the-rate), and there were far more packets than messages: 14.1 on the clients,
against 9.2. A log of 2,000 clients also fell 5.9 s behind at 40,000 mutations/s.

## What the packets were

The counters of each socket (`ss -ti`) separate segments with data from those without. Per mutation of `mixed`, reads included, on 3 metadata, 20 storage and 10 client machines at 30,000/s:

| Connection | Requests | Responses | Caller's segments without data | Server's |
| --- | --- | --- | --- | --- |
| Client to metadata | 2.14 | 2.14 | 1.92 | 0.33 |
| Client to storage | 2.46 | 2.46 | 2.51 | 0.15 |
| Storage to storage | 1.71 | 1.89 | 0.53 | 0.47 |
| Metadata to metadata | 0.12 | | | 0.04 |

The clients' calls were 1.38 gets, 1.0 puts, 1.0 commits, 0.83 lookups and 0.17 submissions. So **a call takes three packets**: a client uses each connection so rarely that
it acknowledges every response separately. I had also suspected split TLS records, session renewals, Raft and the change feeds. Segments with data matched the messages, and the others were under 4% together.

## Changes

| Change | Effect |
| --- | --- |
| `TCP_QUICKACK` is turned off before each write, and a put goes to the server that supplied its base | The put carries the get's acknowledgement, and a commit that of its lookup. |
| Keepalives start after 2 minutes instead of 15 s | Most of a client's 85 connections are idle. A vanished peer's connection now stays for 135 s instead of 30. |
| The map cache has at least 80 KiB | Lookups fell from 0.86 to 0.66. **Only the benchmark gains**: its clients had 4 KiB for maps, where the default is 8 MiB. |
| A call's first ping waits for as long as its predecessor took | See [the log](#the-log). |
| A nearby combiner puts its batches itself | A relayed batch crosses the leader's link four times. |

Closed loop, one run each. The hardware is that of [Scale](../docs/scale.md), and runs differ by up to 10%, so the counts are reliable and single steps in the rate are not.

| 3 + 20 + 10 machines, 3,750 clients | Mutations/s | Packets: clients | Metadata | Storage |
| --- | --- | --- | --- | --- |
| Before | 41,300 | 13.6 | 6.6 | 15.6 |
| Acknowledgements and keepalives | 42,500 | 11.7 | 5.9 | 14.4 |
| Also the map cache | 44,000 | 11.1 | 5.4 | 14.2 |

| 5 + 40 + 16 machines, 7,056 clients and the log | Mutations/s | Packets: clients | Metadata | The log's p99, ms | Its clients' packets/s |
| --- | --- | --- | --- | --- | --- |
| Before | 55,100 | 15.4 | 7.8 | 1,406 | 21,000 |
| Acknowledgements, keepalives and the map cache | 57,800 | 13.0 | 6.5 | 1,020 | 12,000 |
| Also later pings | 61,400 | 12.7 | 6.4 | 489 | 11,000 |
| Also no relay for batches, but for clients from 5 ms | 64,000 | 12.4 | 6.3 | 598 | 11,000 |
| The same under `nice -n 10` and `SCHED_BATCH` | 66,400 | 12.5 | 6.3 | 291 | 10,000 |

**The rate does not follow packets after all**: 14% fewer gave 3%. An acknowledgement wakes no thread, so it is much cheaper than a message. In the first table's second row the
replica was chosen by the block's position; the shipped code reuses the last read's choice, which needs no state per client.

## The log

The earlier explanation was the one TCP flow that carries each batch. But with a single shard, whose leader passed 129,000 packets/s, a batch of 130 operations took 20 ms to arrive
and 40 ms to commit, and no append took over 255 ms. CUBIC instead of BBR made little difference (250 ms).

The counters of the failed run showed something else. The log's clients exchanged 24,000 to 33,000 packets/s while it was behind, the measurement's own ICMP probes included, against 11,000 in a healthy run. A call that has waited
for 200 ms pings its server every 200 to 400 ms. Once appends were that slow, 2,000 clients sent more pings than appends to a leader that was already saturated, so it stayed slow. That is an inference:
I reproduced the extra packets, but a delay of only 1.6 s.

A connection now remembers its last slow call for 2 s. The next call of that method sends its first ping that much later, by at most 1 s. The price is that a leader that hangs while it is slow
is noticed up to 1 s later.

The flow does limit the log on a leader that is overloaded for other reasons. At a round trip of 70 ms, BBR kept 14 segments in flight, and moved 12 MB/s where the log needs 8.2. I did not
build several connections per combiner. Nor did I overlap a batch's transfer with the previous commit, which took only a tenth of the cycle then.

## The relay

Batches had been relayed because the combiner changed with each one, and would have connected to storage every time. It now stays. But without any relay
`TestPausedCombinerCostsOneLeaseAfterOverload` failed in 6 of 61 runs: at a round trip of 1.5 s the extra put left too little time between two pauses, and appends ran out of attempts.
So a combiner still relays while its own transfers take over 150 ms. The test then passed 150 times.

A client's distance was the fastest of a few pings to the metadata servers, and is now the fastest call to any server. With a threshold of 5 ms, a fifth of the commits in a saturated cluster
had been relayed by mistake. Now the commits' mean size puts that at 6%, which is still too many. The threshold is 10 ms,
at which a commit averaged 136 bytes in a closed loop of 4,500 clients, as it does without the relay.

That change first made a hung leader cost some appends 4 s instead of 1. Congestion is the last ping's round trip less the shortest one, so a slow first ping now looked like a lasting queue,
and delayed the next ping by up to 3 s. A fast call now lowers both estimates.

## CPU time

Neither profile has a hot spot. In the closed loop of the first table:

| Process | System calls | Scheduler | Allocation | Largest part of its own |
| --- | --- | --- | --- | --- |
| Client | 14% | 20% | 9% | Sealing and opening, 4% |
| Metadata server | 17% | 11% | 11% | Applying entries, 19% |
| Storage server | 33% | 7% | 8% | |

## Not built

- **Datagrams for small calls** would save the third packet, which is the cheap one, and need their own encryption and retransmission.
- **A commit that the forwarder passes on** would move a call from the clients to the storage servers, which were the busiest machines.
- **Copysets** would let forwards batch. A forwarded copy already takes 2.3 packets, and fewer peers slow repair.
- **Lookups at followers** could take a quarter of the calls off a congested leader. The pings' estimate of congestion rises too slowly to steer them.
