# scale1: logins stall reads that reach the end of a file

**Found by** a model testing at full size.

**Symptom and cause.** Beside 3,000 opens of a volume, such reads had a p99 of 1,171 ms, and others 125. An open reserved 6 MiB and such a read 2 MiB, in one
FIFO queue, and kept that during a Raft round.

**Fix.** Those handlers reserve after the round ([admission](../admission.md)). The p99s are 72 and 69 ms.

**Cost.** A listing or relayed read beyond its device's share of request memory is refused as overloaded, and repeated.

**Test.** `TestRequestsWithLargeEstimatesShareRaftRounds`, and `TestHandlersThatReserveThemselvesStayWithinTheLimits` for the bound on memory.
