# hist10, known1, known16: failed combiners use up the attempts of every append

**Found by** a model that recorded histories under faults. The project had admitted known16.

**Symptom.** Five nearby `append` commands that could not reach storage made 1,000 distant appenders wait 42 to 71 s. Appends also reached their last attempt without any
fault, if writers exited after one append.

**Cause.** An append can be [sealed for four combiners](../length-oracle.md), and then commits alone, at one round trip each. The leader announced each new combiner to all
waiting clients before it had committed anything. A combiner that closed could not even commit the batch that it held, because `MarkSent` refuses a closed client.

**Fix.** The bound of six drafts is unchanged. The leader asks for fewer copies:

| Before | Now |
| --- | --- |
| A client became the combiner when it submitted. | It is the candidate until it has committed, and the old combiner stays until then. |
| All waiters sealed a copy at once. | 32 do, those with the fewest copies left first, and 4 more for each operation that the combiner commits. |
| A term ended abruptly, at `Close` or after 30 s. | It drains: the combiner applies what is sealed for it, and a waiting client follows it. At `Close` this needs feature level 2. |
| Any expired lease ended the term. | Only one of the combiner's own client does. |
| An expiry in a long queue extended the next leases to 5 s. | Only if the holder then proves to be alive (known26). |
| A write [by path](cli5-write-lost-beside-conditional-change.md), such as the `append` command's, always committed alone. | It is combined if the file was never frozen, and the leader adds that condition to the combiner's commit. |

In simulation, with 2,000 appenders at a round trip of 50 ms and 8 faults in a row:

| Fault | Longest append before | After |
| --- | --- | --- |
| The candidate reaches no storage | 106 s | 5.5 s |
| The combiner crashes after its first commit | 112 s | at most 6.3 s |
| The combiner crashes within 350 ms of that | at most 5.3 s, in one run | 3.4 to 23 s, in 33 runs |

**Rejected.** Not counting a copy that never reached a batch: only the server knows that, and the count is a defence against the server. Announcing to everybody after the candidate's commit:
a client that then crashes or exits costs as much as before.

**Cost.** Each crash of a lease's holder costs about 1 s.
The first batch of a term starts up to one round trip later, and 2,000 waiters need four batches to join it. `Close` of a combiner can take 1 s.

**Tests.** `TestLogOutlastsFailingCombiners` and `TestClosingCombinersWasteNoCopies`. Of the former's cases, the failover and the busy combiner also passed before.
`TestExpiryExtendsOnlyTheLeasesOfALongQueue` now also requires that a crash extends nothing. Two tests no longer reached their case, and got a new setup with the same limits:
`TestTruncateInterruptedAtEveryStep` makes its victim the combiner first, and `TestStalledCombinerDelaysOthersBriefly` aims its delayed frames at a grant.

## Early crashes

The last row exceeded the test's 10 s, in 8 of 12 later runs. The limit was raised to 30 s for a while, which was wrong, and then the case was marked as an expected failure.

**Wrong guess.** That the appends with the fewest copies, which are announced first, meet each young combiner. That order is unchanged.

**Cause.** After each crash a distant client took over, and asked hundreds of appends for a copy. The next nearby client replaced it while those were in flight, which wasted them without any fault.

**Fix.** A nearer candidate waits until the requested copies are queued before it. That alone gave at most 6.3 s in 24 runs. But a sweep over 15 timings of 16 crashes still found 19 and 23 s,
because no combiner lasted long enough to serve the backlog. So in its first 3 s a combiner with a backlog is not replaced. The longest append of the sweep then took 1.75 s.

**Cost.** A nearby client takes over from a distant one up to 3 s later.

## Lost leases

**Cause.** An attempt counted as one of the six drafts before its upload, so six pauses or failovers during uploads used them up. That was thought unavoidable, because a modified server can imitate the faults.

**Fix.** It can, but such an attempt need not disclose anything. The block counts of one append's drafts differ by at most 1, so its last draft's count less 2 is known to the servers, and is below the count on any base.
From its third draft on, a large append uploads that many blocks, asks whether it still holds the lease, and only then counts the draft and uploads the rest (`deferred_disclosure.go`).
A small append, or a batch with other changes, asks before its last draft. 32 attempts can end uncounted; that limit only stops a client that can never keep a lease.

**Cost.** Two round trips, and a second extent, for such an attempt. A fault in an attempt's last two round trips still costs a draft, as does the crash of a combiner that may have drafted it. Servers have then seen the bit, so that is the bound itself.

**Tests.** `TestAppendOutlastsSixLostLeases`, `TestAppendIsIntactAfterManyLostLeases` and `TestUncountedUploadsDoNotDependOnTheRecordSize`.
