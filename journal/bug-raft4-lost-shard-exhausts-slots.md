# raft4: a shard without a quorum blocks a client's other shards

**Found by** a model following the leads on Raft.

**Symptom and cause.** An operation that times out keeps its slot until its shard confirms the abort. All shards shared 1,024 slots, so one lost shard took them all.

**Fix.** Each shard has its own slots, as it has its own outcome table. Sequence numbers stay unique across shards.

**Cost.** A client can have 1,024 operations in flight per shard instead of in total.

**Test.** `TestExhaustedShardLeavesSlotsOfOthers`.
