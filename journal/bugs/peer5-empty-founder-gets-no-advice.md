# peer5: the last founder does not rejoin on an empty disk, and nothing says why (open)

**Found by** a model testing the replacement of servers.

**Symptom.** Both other founders had been replaced, and the cluster had a quorum. The founder on an empty disk never caught up, and `status` named only a removed server.

**Cause.** Its configuration lists no running member, and an empty disk knows no storage server that could confirm its callers. [peer3](peer3-advice-follows-earlier-cluster.md)'s fix omits the advice to list them while the disk belongs to no cluster.

**Not fixed, and no code was tried.** The server cannot tell its callers from those of an earlier cluster, and that advice caused peer3. `status` could give it from a quorum's list of members. `docs/operations.md` has the remedy.

**Test.** `TestEmptyDiskThatKnowsNoPeerRejoinsOrNamesRemedy` is expected to fail.
