# seg6: a server voted with a database that was older than its log

Found by a model testing durability on real disks.

- **Symptom:** one flipped bit in one metadata server's `MANIFEST` lost acknowledged writes that a second server had intact.
- **Cause:** Pebble takes a damaged last record for a torn tail, and opens an older state. The start saw that only for a group with entries in the log, and distrusted only that group.
- **Fix:** the log records each store's index after a checkpoint and after a snapshot, and 0 before a replica's deletion. A store below it, or a gap in the segment numbers, makes the whole
  directory count as empty. The start removes the membership file, so a restart cannot forget that, and a full disk cannot prevent it.
- **Cost:** one small record for each group and checkpoint.
- **Second fix:** an earlier release's log has no such record, so the first start still missed the loss in idle groups. If that log is truncated and has no entry of an assigned group,
  an invalid record in the manifest now makes the directory count as empty. An intact database can be older too, so one that has none of the log's entries gives up its proof of a current disk ([upgrade1](upgrade1-idle-shard-voids-proof.md)).
- **Its cost:** if such a start finds no leader while a minority is down, it needs `cluster resume`. A power cut that tore the manifest just before it makes the server catch up as an empty one, or a lone server fail once.
  Each start reads the manifest twice.
- **Open (seg6-lone):** a server without peers refuses that start, but Pebble has then replaced the manifest, so the next one serves the older state. Only a peer could tell the damage from a record that a power cut has torn,
  so a lasting refusal would also stop an intact cluster. No code was tried. `TestLoneServerRemembersDamagedManifestOfEarlierRelease` is expected to fail, and did in 38 of 40 runs.
- **Tests:** `TestServerThatHasLostSyncedDataVotesInNoGroup`, `TestUncheckedStoreIsNotProvenCurrent`, `TestDeletedReplicaIsNoLoss`.
