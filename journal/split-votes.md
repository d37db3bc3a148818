# Split votes

`TestClosedHolderDelaysNoChange` failed in about 1% of its runs: a write after the leader's crash took 1.9 to 3.1 s. I first suspected the read leases, and then a change
to Raft's rounds, but three commits failed equally often (6, 8 and 7 of 600).

Raft draws a timeout of 12 to 23 ticks. If the two remaining voters draw the same, both win the pre-vote, each votes for itself, and the election costs another timeout.
Simulated servers tick at the same instants, so that happens in one failover of 12, and twice in a row in one of 144. Real servers need timeouts within a round trip and a sync of each other.

| Option | Result |
| --- | --- |
| A random phase for each server's ticks | Not built. It would hide the case from the simulation, and leave it to distant or slow servers. |
| Timeouts by rank instead of random ones | Not built. The library draws them itself, and a candidate that cannot win would always go first. |
| **A grant delays the voter's own campaign, and the better rank wins a tie, both for 2 ticks** | 0 failures of 900. It only drops or delays messages, so safety is unaffected. |

The first version restarted both periods at every pre-vote. A reader found that a new group's early campaign repeats in every tick, so a voter that hears no replies
would have suspended the others for good. Periods are now at least 6 ticks apart.

Its gain on real processes is not measured.
