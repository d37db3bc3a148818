# known41: concurrent extensions exceed a quota

**Found by** the project's own list of limits, and shown by a model that tested those.

**Symptom.** Sixteen parallel truncates to 90 MiB left 180 to 270 MiB of files under a quota of 100 MiB.

**Cause.** Each shard allowed the quota less the usage that it had seen in the others, so all could hand out the same free blocks.

**Fix.** The cluster group stores a versioned division of the quota. A commit carries its shard's share and that version. If the share is too small, the shard's
leader asks the cluster group's, which grants the growth and half of the unassigned rest. If too little is unassigned, it reads every shard's usage and refuses
what does not fit. Otherwise it fences the current version in each shard, and divides the quota again from the usage at those fences. The division changes by
compare-and-swap, so a failure between any two steps leaves only a fence, which the next request passes with a new version. The old check remains for
clusters below feature level 2.

**Rejected, reasoned only.** Claims in the leaders' memory, each confirmed by reading all others, need no new record, but one shard without a quorum would stop
the growth in all. `ENOSPC` for blocks that such a shard withholds would fail an upload that fits, so the commit waits instead.

**Cost.** Nothing without a quota. A commit that exhausts its share takes two more log entries, and near the limit a third in every shard. A refusal takes one more entry and
a read of every shard. Growth beyond a share needs the cluster group. The first growth under a new limit needs every shard.

**Tests.** `TestConcurrentExtensionsStayWithinQuota` (4 extensions succeeded instead of 1), `TestConcurrentAppendsFillQuotaExactly`,
`TestQuotaIsExactAcrossLeaderChanges` and `TestShardWithoutQuorumWithholdsOnlyItsShare`.

**Open.** Servers below feature level 2 cannot apply a share, so the old check can still overshoot during an upgrade (`TestConcurrentExtensionsStayWithinQuotaDuringUpgrade`). Nothing bounds the usage of a
shard without a quorum but its share, so an exact limit must wait for it (`TestGrowthWithinQuotaNeedsOnlyItsShard`). Both are expected failures. The dependence on the cluster group has no test,
because sessions need that group too.
