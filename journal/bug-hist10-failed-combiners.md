# hist10, known1, known16: failed combiners use up the attempts of every append

**Found by** a model that recorded histories under faults. The project had admitted known16.

**Symptom.** Five nearby `append` commands that could not reach storage made 1,000 distant appenders wait 42 to 71 s. Appends also reached their last attempt without any
fault, if writers exited after one append.

**Cause.** An append can be [sealed for four combiners](length-oracle.md), and then commits alone, at one round trip each. The leader announced each new combiner to all
waiting clients before it had committed anything. A combiner that closed could not even commit the batch that it held, because `MarkSent` refuses a closed client.

**Fix.** The bound of six drafts is unchanged. The leader asks for fewer copies:

| Before | Now |
| --- | --- |
| A client became the combiner when it submitted. | It is the candidate until it has committed, and the old combiner stays until then. |
| All waiters sealed a copy at once. | 32 do, those with the fewest copies left first, and 4 more for each operation that the combiner commits. |
| A term ended abruptly, at `Close` or after 30 s. | It drains: the combiner applies what is sealed for it, and a waiting client follows it. At `Close` this needs feature level 2. |
| Any expired lease ended the term. | Only one of the combiner's own client does. |
| An expiry in a long queue extended the next leases to 5 s. | Only if the holder then proves to be alive (known26). |
| A write [by path](bug-cli5-write-lost-beside-conditional-change.md), such as the `append` command's, always committed alone. | It is combined if the file was never frozen, and the leader adds that condition to the combiner's commit. |

In simulation, with 2,000 appenders at a round trip of 50 ms and 8 faults in a row:

| Fault | Longest append before | After |
| --- | --- | --- |
| The candidate reaches no storage | 106 s | 5.5 s |
| The combiner crashes after its first commit | 112 s | at most 6.3 s |
| The combiner crashes within 350 ms of that | at most 5.3 s, in one run | 3.4 to 23 s, in 33 runs |

**Rejected.** Not counting a copy that never reached a batch: only the server knows that, and the count is a defence against the server. Announcing to everybody after the candidate's commit:
a client that then crashes or exits costs as much as before.

**Cost.** A young combiner serves few operations, so a series of early crashes can delay one append for the whole series. That exceeds the 10 s that the new test demands. The limit was raised to 30 s for a while, which was wrong: it is 10 s again, and that case is an expected failure.
The first batch of a term starts up to one round trip later, and 2,000 waiters need four batches to join it. `Close` of a combiner can take 1 s.

**Left.** The last row is worse than the one earlier run, and its tail may pass 30 s, so that case's limit is marked as an intermittent known bug. Up to 294 submissions had no copy left. The
likely cause, not confirmed, is that the appends with the fewest copies are announced first, and so meet each young combiner.

Six faults that each hit the same append still use up its attempts, and no bound can avoid that, because a modified server can imitate them. Each crash of a lease's
holder still costs about 1 s. `TestAppendOutlastsSixLostLeases` shows the first as a known bug.

**Tests.** `TestLogOutlastsFailingCombiners` and `TestClosingCombinersWasteNoCopies`. Of the former's cases, the failover and the busy combiner also passed before.
`TestExpiryExtendsOnlyTheLeasesOfALongQueue` now also requires that a crash extends nothing. Two tests no longer reached their case, and got a new setup with the same limits:
`TestTruncateInterruptedAtEveryStep` makes its victim the combiner first, and `TestStalledCombinerDelaysOthersBriefly` aims its delayed frames at a grant.
