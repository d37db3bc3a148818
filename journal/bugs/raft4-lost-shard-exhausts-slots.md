# raft4: a shard without a quorum blocks a client's other shards

**Found by** a model following the leads on Raft.

**Symptom and cause.** An operation that times out keeps its slot until its shard confirms the abort. All shards shared 1,024 slots, so one lost shard took them all.

**Fix.** Each shard has its own slots, as it has its own outcome table. Sequence numbers stay unique across shards.

**Cost.** A client can have 1,024 operations in flight per shard instead of in total.

**Test.** `TestExhaustedShardLeavesSlotsOfOthers`.

## raft4-names: the shard of the volume's names

The last option below was built later, and fixed it: see [the client core](../client-core.md).

The bug's script, with `--control`, was inconclusive in 3 of 6 runs. In such a run the shard without a quorum holds the volume's names, and every SDK append to an open file fails in `GetInode`.
3236469 passed 12 of 12 runs. `File.prepareMutation` now reads the mode before each change, to clear a set-ID bit that another client has set. By reading, so does the mount for a caller without `CAP_FSETID`. `TestOpenFileIsWritableWhileNameShardHasNoQuorum` is expected to fail.

Only the shard of the names records a `chmod`, so without its quorum no client can exclude one. No fix was built:

| Rejected | Why |
| --- | --- |
| Use the last seen mode, or that of a surviving replica | Either can miss an acknowledged `chmod`, which is [mnt8-sdk](mnt8-edge10-stale-modes.md) again. |
| A `chmod` that sets a set-ID bit first marks the contents | It reveals the bit to the servers, and clients of earlier releases set no mark. |
| The leader of the names announces each new version of the attributes to the shard of the contents | It keeps the guard. But servers cannot see a mode, so every `chmod`, `chown` and `utimens` of a file takes a second commit, with a new command and record. |
