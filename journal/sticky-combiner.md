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

## Rejected

Only reasoned about:

- **Holding the commit's reply until a batch exists** would save the request to wait. But a client takes a slow reply for a failed leader, and sends copies.
- **Granting the next batch before the commit has applied** would hide the Raft round. A failed commit would then void two batches, and use up their disclosures.
