# seg6: a server voted with a database that was older than its log

Found by a model testing durability on real disks.

- **Symptom:** one flipped bit in one metadata server's `MANIFEST` lost acknowledged writes that a second server had intact.
- **Cause:** Pebble takes a damaged last record for a torn tail, and opens an older state. The start saw that only for a group with entries in the log, and distrusted only that group.
- **Fix:** the log records each store's index after a checkpoint and after a snapshot, and 0 before a replica's deletion. A store below it, or a gap in the segment numbers, makes the whole
  directory count as empty. The start removes the membership file, so a restart cannot forget that, and a full disk cannot prevent it.
- **Cost:** one small record for each group and checkpoint.
- **Second fix:** an earlier release's log has no such record, so the first start still missed the loss in idle groups. If that log is truncated and has no entry of an assigned group,
  an invalid record in the manifest now makes the directory count as empty. An intact database can be older too, so one that has none of the log's entries gives up its proof of a current disk ([upgrade1](upgrade1-idle-shard-voids-proof.md)).
- **Its cost:** if such a start finds no leader while a minority is down, it needs `cluster resume`. A power cut that tore the manifest just before it makes the server catch up as an empty one, and a lone server refuse to start.
  Each start reads the manifest twice.
- **Third fix (seg6-lone):** a server without peers refused that start, but Pebble had then replaced the manifest, so the next one served the older state. It now writes `state/invalid-manifest` before it opens
  the database, and removes the file once a start has accepted the database. The test's later starts succeeded in 10 of 10 runs without the file, and in 0 of 40 with it. It was not repeated with real processes.
- **Its cost:** only a peer could tell the damage from a record that a power cut has torn. After such a cut just before the upgrade, the operator has to remove the file, as the error says.
- **Open:** an older database in which only some stores are current [keeps that proof](upgrade1-idle-shard-voids-proof.md).
- **Tests:** `TestServerThatHasLostSyncedDataVotesInNoGroup`, `TestUncheckedStoreIsNotProvenCurrent`, `TestDeletedReplicaIsNoLoss`, `TestLoneServerRemembersDamagedManifestOfEarlierRelease`, `TestLoneServerAcceptsTornManifestThatLogCovers`.
