# hist6 = known28: a shard without a quorum stops all repair

**Found by** a model checking recorded histories.

**Symptom and cause.** An emptied storage server fetched nothing while one shard had no quorum, because a reconciliation joins the listings of all shards.

**Fix.** While a shard's feed fails, a second task lists each unreconciled group in the other shards, and fetches what is missing. It erases nothing and completes no pass,
so moves and `status` still wait for every shard. A pass per shard would have had to split the digests and the fences of moves too.

**Test.** `TestEmptiedServerRefillsWhileShardHasNoQuorum`.
