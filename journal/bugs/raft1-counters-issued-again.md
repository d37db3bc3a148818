# raft1, raft6, raft2, raft8, ops4, ops5: counters were issued again after force-rejoin

**Found by** models that tested operations and followed up earlier findings.

**Symptom.** A backup of one volume changed an old snapshot of another (raft1). One ETag named two contents (raft6). A later revocation blocked its volume (raft2), deleted and
truncated blocks stayed (raft8, ops4), and writes failed on ended sessions and placement fences (ops5).

**Cause.** A group that lost commits counted on from its older state, while shards, storage servers and clients kept the later values. Reading the code showed the same for the
tombstone cursors, the gates' caches, the audit log's sequences, the inodes' change indices and the directories' generations.

**Fix.** The upper bits of a Raft term number the recoveries. The state machine's `Recover` runs inside the first entry of a new number, so no read or command sees the old counters.
Each counter continues from that number times 2^40. The change feed counts as trimmed up to there, which makes storage servers compare all groups without new code.
Sessions end, and members are suspended as after a restore. Each shard then drops unknown snapshots, lowers a fence above its volume's key epoch, and deletes contents without an inode.
An increment or a diff no longer skips an initial shard that lacks the snapshot, nor an added one that has recovered.

Rejected: asking every shard and storage server for its highest values waits for all of them. A recovery command proposed by the leader leaves a window with the old counters.

**Cost.** IDs and generations are large afterwards. Every volume needs `backup confirm`, even if nothing was lost. Each shard reads all its files once, in the background.
An increment from a snapshot that is older than a recovered added shard is refused.

**Tests.** `TestForceRejoin` and `TestForceRejoinWithShardAhead` run random histories around a recovery, and end by requiring that nothing is stored. They passed 150 seeds.
Removing single safeguards showed that they missed the session IDs, the snapshot IDs and the contents without an inode; the first two got assertions, and `TestFilesWhoseContentsAreLost` has the third.
