# oper6: `put` and `backup restore` continued across a recovery and stored zeros

Found by a model testing the operator's tools.

- **Symptom:** both exited with 0 after `force-rejoin`, and the ranges of the lost commits read as holes.
- **Cause:** they continued under a new session, as after an outage.
- **Fix:** the recovery of any group now raises the session IDs to its base. An upload begins no operation under a session of a later recovery, and the cluster
  group refuses to publish a restore that began before one. After a recovery, a restore checks every window before it puts it, because any may be lost.
- **Tests:** `TestPutFailsAcrossRecovery`, `TestRestoreFailsAcrossRecoveryAndResumes`.
- **Cost:** a restore into a cluster that has had a recovery makes sequential lookups for each window.
- **A later fix:** if only a shard is recovered, it accepts the old sessions until it has reported that and learned of their end. The link of an upload that ends in this interval is now refused: see [rack1](rack1-recovery-publishes-partial-upload.md).
