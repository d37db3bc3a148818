# core4: near a quota, extensions starve

**Found by** a model testing the core. A regression of the quota shares ([known41](known41-quota-overshoot.md)).

**Symptom.** With 29 shards and 500 writers near the limit, extensions failed after 30 s without any fault.

**Cause.** A request read the division, then every shard's usage, and then changed the division by compare-and-swap. Small requests skip the second step and always won. A loser still
fenced every shard, which made more small requests.

**Fix.** The cluster group's leader queues a volume's requests, and serves all that wait with one read of the division, at most one round of fences and one change. The usage is read before a request
enters the queue, and only that read refuses growth: blocks granted in the same batch may be for a copy of the same commit. Shards that did not answer it are not fenced, and none is if the growth
cannot fit without them. The rule that keeps the limit is unchanged: a share falls only after a fence, and not below the usage at it.

**Cost.** After a round of fences the next batch waits as long again, at most 250 ms, so that the commits can use their shares. In the reproduction script the longest call now took 0.2 s in one run and 1 s in another.

**Test.** `TestGrowthNearQuotaDoesNotStarve`.
