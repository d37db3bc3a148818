# seed20100: calls stall while one metadata server has two faulty links (open)

**Found by** seeds 20100 and 20066 of `TestSeedsWithLastingFaults`.

**Symptom.** In seed 20100, one of four metadata servers has a link of 4 KiB/s with a delay of 2 s, and a broken one. A storage server crashes repeatedly. In 15 of 40 runs a call exceeded
the simulation's 15 s; where examined it was a snapshot, and took up to 26 s. In 1 of 40 further runs, a crashed client's lock did not pass on within 30 s. b28b356 fails the seed too.

In seed 20066, a transfer of a slow client that could not reach one metadata server took 15.8 s. Ten further runs passed, four of them on b28b356.

**Cause.** Not established, and no fix was tried.

**Test.** `TestCallsDoNotStallBesideTwoFaultyLinks` is expected to fail in some runs.
