# raft4: a shard without a quorum blocks a client's other shards

**Found by** a model following the leads on Raft.

**Symptom and cause.** An operation that times out keeps its slot until its shard confirms the abort. All shards shared 1,024 slots, so one lost shard took them all.

**Fix.** Each shard has its own slots, as it has its own outcome table. Sequence numbers stay unique across shards.

**Cost.** A client can have 1,024 operations in flight per shard instead of in total.

**Test.** `TestExhaustedShardLeavesSlotsOfOthers`.

## raft4-names: the shard of the volume's names (open)

The bug's script, with `--control`, was inconclusive in 3 of 6 runs. In such a run the shard without a quorum holds the volume's names, and every SDK append to an open file fails in `GetInode`.
3236469 passed 12 of 12 runs. `File.prepareMutation` now reads the mode before each change, to clear a set-ID bit that another client has set. No fix was tried, and the mount was not tested. `TestOpenFileIsWritableWhileNameShardHasNoQuorum` is expected to fail.
