# A combiner that stays

## Problem

The leader used to choose a combiner for each batch, among the clients in it. [A standby](distant-combiners.md) let the last one offer to continue, and a rule compared it
with its rivals. That had three faults:

- [At scale](scale.md#the-second-30-minute-run) a log had two stable states, and fell 78 s behind without a fault. One slow batch replaced the combiner, whose successor was in TCP slow
  start, which made the next batch slow.
- A combiner could not renew a lease before it had the whole grant. So batches had to take under 250 ms to grow, and a slow leader made them small.
- Any writer could open any queued operation, which gave a modified server [an oracle for lengths](length-oracle.md).

## Design

The first client in the queue becomes the combiner, with a grant that has no batch. The reply to each of its commits carries the next one. Only when the queue is empty does it
send a request to wait. Each feedback loop was removed and not tuned:

| Before | Now |
| --- | --- |
| A batch's duration could replace the combiner. | Only distance does: the shortest round trip, which load hardly moves. A rival must halve it and gain 5 ms, at most once a second. |
| Renewal began when the grant had arrived. | The combiner renews its term, also while a batch is in transit. So a batch may take 2 s. |
| The limit doubled or halved, with a correction for the leader's delay. | It is what the combiner moved in 2 s. `bytes = (2 s - delay) x bandwidth` is the only fixed point. |
| A standby took a second operation slot. | The combiner keeps the slot of its own operation. |

An operation that must run alone gets its own lease between two batches, and the combiner stays. So does it after a conflict. The [recall](overload.md#a-slow-combiner-or-a-dead-one) is unchanged.

## Measured

Commit `3a5bee4` and the next fixes against its parent, on one guest with 32 vCPUs, 3 metadata and 6 storage servers. Other jobs kept the load average between 50 and 240, so the
counts are reliable and the rates are not. Three runs each, all read back, without an error. The parts of the design were not measured separately.

| `shared-log`, closed loop, 4 s | Before, appends/s | After |
| --- | --- | --- |
| 2 clients | 329 / 279 / 440 | 326 / 284 / 415 |
| 20 | 2,742 / 2,213 / 3,041 | 2,698 / 2,447 / 3,177 |
| 200 | 12,992 / 17,312 / 13,108 | 12,691 / 16,636 / 13,576 |
| 2,000 | 12,313 / 31,768 / 25,476 | 22,469 / 33,672 / 22,433 |

An unloaded log gains nothing: the standby had already taken the same steps.

| `mixed`, 512 clients, `relay_rate = 200`, 10 s | Before | After |
| --- | --- | --- |
| The appender's sequential steps | 2.07 / 2.09 / 2.07 | 1.84 / 1.67 / 1.63 |
| Its messages | 6.0 / 6.0 / 5.9 | 4.6 / 4.1 / 4.0 |
| Steps of a truncate, with the benchmark's `stat` | 4.22 / 4.27 / 4.22 | 3.97 / 3.80 / 3.76 |
| Requests of all servers per mutation | 7.85 / 7.72 / 7.56 | 7.84 / 7.76 / 7.74 |

Most of that work moved to the combiner and did not vanish, because 100 logs make batches of about one. The round trip that finds the combiner is paid for by the edge block that it has cached.

For overload, 2,000 clients offered 2,000 appends/s for 40 s, beside a closed loop of `mixed` with 1,500. Both builds ran at the same time, each in its own network namespace.

| | Before | After |
| --- | --- | --- |
| One CPU per metadata server: appends/s | 1,999 / 1,834 / 1,999 | 1,998 / 1,977 / 1,997 |
| The log's longest delay, s | 4.2 / 7.2 / 2.2 | 1.4 / 3.0 / 2.3 |
| The longest call of `mixed`, s | 1.8 / 2.1 / 2.5 | 1.6 / 2.6 / 2.1 |
| All traffic through one `tbf` queue of 1 Gbit/s: appends/s | 1,145 / 587 / 1,349 | 985 / 770 / 1,486 |
| A router with 500 Mbit/s between clients and servers, BBR: appends/s | 1,284 / 376 | 1,778 / 559 / 1,630 |
| The same with Reno on the servers | 1,176 / 1,702 | 1,314 / 1,960 / 1,996 |
| The log's longest delay with Reno, s | 22 / 8.3 | 16 / 1.6 / 1.8 |

The router's third runs had no partner, and one more pair gave no result. The first two with Reno ran at a load average near 500.

**A saturated link defeats both designs.** With the single queue, a trace showed one combiner throughout, no recall, and batches of 400 to 1,400 that took up to 3.8 s to arrive. Its connection had 3.6 MB unsent, a
round trip of 40 ms and 35 Mbit/s, where 2,000 padded appends/s need 66. I blamed BBR, whose window follows the shortest round trip, but Reno made 971 appends/s. A limit on each socket's share of
a local queue would explain both; I did not verify it. So the protocol has one state, but a log gets only one TCP flow's share of a saturated link. Spreading a batch over several connections is untried.

On separate machines (5 metadata, 40 storage and 12 client), for 20 s each and only with the new design:

| Beside `mixed` at | The log's longest delay |
| --- | --- |
| 20,000/s | 0.26 s |
| A closed loop, 49,500/s | 0.35 s |
| A closed loop, 43,200/s | 0.40 s for 15 s, then **6.3 s** |

During the 6.3 s the leader's machine had 40% steal time and retransmitted 1,000 to 2,300 segments/s, while `mixed` lost only a quarter of its rate. Packet loss on the combiner's one
connection is the likely cause, and is not confirmed.

## What went wrong

- **Refusals ended the term.** A commit that met an outdated placement map or backpressure ended its lease, as it always had. That was harmless until [attempts were counted](length-oracle.md#the-price).
- **The first release refuses unknown request fields.** Every append to its servers failed until the offer to combine waited for their feature level. Before that level, and for old clients after it, appends
  are committed one at a time: 342/s with 20 clients.

## Rejected

Only reasoned about:

- **Holding the commit's reply until a batch exists** would save the request to wait. But a client takes a slow reply for a failed leader, and sends copies.
- **Granting the next batch before the commit has applied** would hide the Raft round. A failed commit would then void two batches, and use up their disclosures.
