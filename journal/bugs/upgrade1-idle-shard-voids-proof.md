# upgrade1: a rolling upgrade with one metadata server down stopped the cluster

**Found by** a model testing [seg6](seg6-older-database-keeps-proof.md)'s second fix, which caused it.

**Symptom.** With one of three metadata servers down and one shard idle, the clean restart of another into this release needed `cluster resume`.

**Cause.** One group without entries in an earlier release's log voided the server's proof of a current disk, although the other groups showed that the database was as new as the log.

**Fix** (`hasStoredLoggedEntry`). The proof stays if the database has any entry that the log still has. A checkpoint keeps one full segment of stored entries, so a current database has one.
An invalid record in the manifest still makes the directory count as empty.

**Limit (open, as seg6).** The stores are written back in one pass, but not atomically. An intact older copy of the database alone, which Pebble had flushed within such a pass, would keep the proof at that one start.
By reading, so would one that was flushed after a Raft snapshot, which writes back one store alone.
`TestPartlyWrittenOlderDatabaseIsNotProvenCurrent` builds such a database, and is expected to fail. It checks the proof, and does not go on to an election. If both stores are older, the proof is void.

**Test.** `TestUncheckedStoreIsNotProvenCurrent`.
