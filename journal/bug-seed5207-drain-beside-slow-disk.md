# seed5207: calls stall during a drain beside a slow disk (open)

**Found by** seed 5207 of `TestSeedsWithLastingFaults`. One of three storage servers took 3 s per sync, another was drained, and two links to metadata servers were faulty.

**Symptom.** A call exceeded the simulation's 15 s in 162 of 200 runs, and took up to 41 s. None failed, and the histories were correct. ac7e55d fails the seed too.

**Cause.** Not established, and no fix was tried. Seed 5629 stalled for 25 s without a drain, so the drain is probably not needed. Both seeds relay every client's writes, and have one slow or hung
storage server and a broken link between another and a metadata server. A relay on that server then has no fast quorum. Seed 6207, which stalled for 28 s, has these faults too.

**Test.** `TestCallsDoNotStallDuringDrainBesideSlowDisk` is expected to fail.
