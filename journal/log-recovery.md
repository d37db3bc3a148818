# A shared log that catches up

## Problem

An append may be [sealed for four combiners](length-oracle.md), and then needs a lease of its own. [At scale](scale.md#the-logs-collapse), a log of 2,000 clients fell to 10 appends/s for 200 s.
`TestLogCatchesUpAfterLastingFaults` reproduces that on the virtual clock: 2,000 callers on 100 clients, whose shard's leader crashes or pauses again soon after each election.

Each failover wastes the copies in flight. The leader announced a new combiner to those with the fewest copies left first, so the same operations were hit again. Once some had none left, their leases took the time
between the faults, and the backlog waited for the next.

## Options

The table has the time from the end of 40 s of faults to the last append, at a round trip of 120 ms. Each scenario ran once, and the uptimes of the leader were 0.3 to 3.3 s or random.

| Option | Scenarios over 10 s | Worst |
| --- | --- | --- |
| Before | 10 of 12 | 103 s |
| Third and fourth copies wait for a term of 1.5 and 4 s, except for 16 at a time | 9 of 12 | 93 s. The 16 were wasted at each fault, and added up. |
| At most 15 operations have their fourth copy or none left, and 150 their third | 7 of 12 | 66 s. The backlog drained in 9 s, but the faults hit the leases of those 15 twice, and they waited a minute. |
| Also no fourth copy in a queue's first 1.5 s | 4 of 12 | 43 s. A paused leader aged, and its announcements arrived after the pause. |
| **The age counts to the combiner's last request, is 3 s, and raises the limit on third copies** | 4 of 16 | 11.5 s in three. In the fourth, one append waited a minute. |
| The same with 2 s | 3 of 16 | 11.2 s, with more operations out of copies |

The limits are inverse to the round trip, so they rarely bind on a LAN. They need no new message, and the bound on drafts is unchanged.

At 50 ms and 30 s of faults, 20 runs of the test took 4.1 to 8.9 s after crashes and 2.0 to 8.4 s after pauses. The slow runs, and those of 11 s above, include one or two handovers that return the shard to its
preferred leader. Each starts the 3 s again. **So 10 s is met at 50 ms, and missed at 120 ms.** A single append can still lose all six drafts, which is a [known issue](../docs/known-issues.md).

The simulated network gained a model of TCP's retransmissions. With 30% loss each way and 200 KiB/s per connection, the log took 2.4 to 9.6 s at 50 ms, and 4.9 to 8.8 s at 120 ms in the variants above. Up to 4 s of that is frames whose delay
was drawn during the fault, which the test now counts as part of it. The model did not collapse the old code either, once the recall below was fixed. No real network was tried.

Only reasoned about: **a combiner that keeps its ID through a failover.** That saves the waiting copies, but not those of the drafted batch, which is half of a backlog. To draft it again for free, the new leader would have to
rebuild the same batch on the same base.

## A recall that was answered by a duplicate

`TestPausedCombinerCostsOneLeaseAfterOverload` failed in 21 of 300 runs. The extended lease timeout was suspected, and had no part. A trace showed two causes:

- The leader took any second submission of a recalled operation for the answer, and clients send copies of slow requests. So live holders lost their leases, and appends ran out of copies. The answer now names its recall.
- When such an append's own lease expired, the combiner stayed, although it was paused too, and cost a second lease. It now sends renewals while it waits, and a silent one is retired with the holder.

With both, 300 of 300 runs passed.
