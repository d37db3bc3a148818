# trace4: a file's only writer times out beside overlapping conditional renames

**Found by** a model testing the core. It is a remainder of file4, whose fix covered only the holder of a lease.

**Symptom.** While 12 clients kept renaming with one file as their precondition, a `WriteFile` of it failed after 30 s.

**Cause.** Their freezes overlapped without a gap. A direct commit was sent again until its timeout, and delayed no freeze. One client's overlapping calls had the same effect on any writer, because they
share one freeze, which the leader never delays.

**Fix.** Safety does not depend on any of its three parts.

- When a freeze refuses a direct commit, the leader delays new freezes of the file until a copy of that commit gets another answer, for at most 3 s.
- A client's call shares its freeze only in the first 500 ms. A later one waits for it to end, for at most 5 s. [review1](review1-long-conditional-changes.md) changed that wait.
- A call freezes each file once, by ascending ID. Calls with opposite orders would wait for each other until the delays end.

**Rejected.** Redirecting the commit to the queue costs another upload, and makes a mount release a recalled read lease before its stores are committed (`direct_commit.go`).

**Measured** on real processes: the write takes 1.2 to 1.4 s beside 12 clients, and 1.5 to 1.7 s beside 12 goroutines of one. A write by path still goes through the queue once the file has been frozen.

**Cost.** A conditional change waits for the writer's next copy, or 3 s if the writer has given up or a crashed client's freeze keeps refusing it. It waits up to 5 s for a stalled one of its own client on the same file.

**Test.** `TestOnlyWriterFinishesBesideOverlappingConditionalChanges`.
