# verify2: the relay gives up on a client that has no other route (open)

**Found by** a model testing the fix of [seed5207](seed5207-drain-beside-slow-disk.md), which caused it.

**Symptom.** A distant mount reached only one storage server, whose syncs took 600 ms, and the metadata leaders could not reach another. Writes took 36 to 37 s in three runs, and got `EIO` in two.
Before that fix, and in release 3236469, they took under 3 s.

**Cause.** Behind a faulty link, the relay keeps its timeout of 500 ms, so that the client stores the blocks itself. This client cannot.

**Why the fix stays.** seed5207 takes two faults, and stalled calls for up to 41 s. This bug takes the same two, and two broken links of the client.

**Not tried.** A request field by which the client reports that it has no quorum. The relay cannot infer that, because in both cases the client's next request is relayed again.

**Test.** `TestRelayBehindBrokenLinkServesClientWithoutQuorum` is expected to fail.
