# Refused commits as an oracle for lengths

## Problem

A commit names the block count that it would produce: `(length + appended bytes) / 4096 + 1`. The server chooses the base and, for a combiner, the batch,
and it can refuse the commit and ask again. A modified server listed one sealed append `k` times in a grant, and had the exact record size after 13 or 14
refusals. The tests had missed it, because their modified servers told one lie each, and did not adapt to the client's retries.

The same kind needs no combiner. A server that knows the lengths of some versions of a file, for example [from equal records](record-size-inference.md), offers
them as bases and bisects. `TestRefusedCommitsDoNotRevealTheRecordSize` found the exact size that way.

## Options

| Option | Result |
| --- | --- |
| Reject an operation ID that a grant repeats | Reasoned: subsets of recorded operations serve as well. |
| Bound the attempts on one base | Reasoned: the bisection uses each base once. |
| Let sealed operations expire | Reasoned: it needs synchronized clocks, and the attack takes milliseconds. |
| **Bound the drafts that one append is part of** | 6 attempts leave 64 candidates for the size. |
| Let each client draft another's operation once | Built first (`7da4c7f`). It stops the replay against one combiner, but a log with 2,000 writers still offers 2,000 drafts. |
| **Seal each copy of an operation for one combiner** | With 20 combiners and a server that replays every copy to each, the append is drafted 6 times. |

A draft of one append yields one bit, so the bound on drafts is a bound on information. A draft on the same base as the last is free, so retries of an upload do not count.
A combiner draws a random ID for its term, and remembers the copies that it has used. The owner of an operation counts each copy as a draft. It keeps the last two
for itself, because no change of combiner can void those. This needs a combiner that is known before the operations are sealed, and so [one that stays](sticky-combiner.md).

## The price

- A client that does not know the combiner needs one more round trip to the leader.
- An append waits, or times out without effect, if four combiners and then two of its own leases are lost. In 300 seeds of the simulation, whose faults are
  far denser than a real cluster's, 4 appends needed their sixth attempt and none failed.

That count was 41 at first, and the fault test with real processes failed. A commit that was refused for an outdated placement map ended its lease, so after a change of the map
one combiner after another was lost, five within 30 ms. Nothing had counted attempts before, so nobody had noticed. Such a refusal now keeps the lease.

## One failover did reach the limit

The first version kept one attempt for the client's own lease, and failed at once after it. Seed 54 had failed once during development, and its message was lost. The
limit's error was then changed from `Overloaded` to `Unavailable`, which the simulation tolerated, so later runs could not have shown the limit as a failure.

The guess that this hid seed 54's failure was wrong. Of 22,957 appends in 450 seeds, 7 needed their sixth attempt and none a seventh. With the old error restored,
seed 54 failed again, and not at the limit: it shows [a fault of leader placement](hidden-lag.md). Whether the lost failure was that one cannot be proved.

The seeds have 3 to 5 long-lived clients, and that was the gap. A writer that exits after one append takes its term as the combiner with it. With 24 such writers
(`TestShortLivedAppendersSurviveFailovers`), 2,477 of 7,640 appends were on their sixth attempt, which any failover voids. 5 failed in 18 crashes of a metadata
server, with a quorum up and long before their timeout.

| Option | Result |
| --- | --- |
| **Keep two attempts for the client's own leases** | In 54 crashes, 23 of 13,723 appends needed the second, and none failed. More appends take a lease of their own in that test: 58%, up from at least 32%. |
| **Delay further attempts by 1 minute, 16 minutes, 4 hours and so on** | A mount blocks instead of failing. A call with the default timeout still reveals 6 bits, and all 12 take two years. |
| Do not count a draft whose bit follows from the earlier ones | Reasoned: the owner does not learn the bases of its copies, and an idle file offers no other base. |
| Replicate the lease | Reasoned: it survives a failover, but not a pause of the client. |

No bound can be both absolute and invisible: a modified server can imitate any sequence of honest faults. The simulation now fails on this error, and on any other
that precedes the timeout of the call or of its session.

## What is left

The bound is per append. A server that knows the sizes of some appends, and can steer them to one version of the file, learns six bits about that version's length from each.
