# disk2: force-rejoin emptied a shard that a drained server still had

**Found by** a model testing the recovery fixes.

**Symptom.** A server was drained while it was down, and the shard's three holders later lost their disks. The drained server started, learned of the move and deleted its replica. The shard
recovered from empty logs, and the storage servers erased its blocks.

**Cause.** The topology says that a move was complete once, not that its copies still exist. A shard's recovery also asked only the present holders.

**Fix.** A replica that is no longer assigned stops voting and answering, and is deleted only once a leader of the group reports a log that reaches its own (`consensus/replica.go`).
Every recovery asks all servers. A copied log may name voters that hold the group no more, so the holders append a configuration with the assignment's servers. They all write the
same entry, in a term that no leader has. A recovery of the cluster group without any log is refused.

Rejected: moving the group back to the log's voters fails if one was removed. Overriding the voters in memory does not outlast a restart.

**Cost.** A shard's recovery waits for every metadata server that `--lost` does not name. A former holder keeps its replica while it reaches no leader of the group, and `status` reports it as lagging.

**A second fix.** A shard without any log restarted empty, with only a warning, so a disk that was merely not mounted cost its blocks. The command and the servers now refuse until `--lost-shards`
names the shard. `TestForceRejoinEmptiesOnlyShardThatIsDeclaredLost` shows it, and that the files survive once the disk is back.

**Limit.** A removed server is not asked.

**Tests.** `TestRecoveryContinuesFromReplicaThatMissedMove`, `TestShardRecoveryWaitsForFormerHolder`, and the odd `drain` seeds of `TestForceRejoin`. `model/rejoin.pml` does not have the appended configuration.

`TestOldDisksDoNotResurrectMovedGroup` then failed in 5 of 160 runs. It expected former holders to have deleted their replicas while they were cut off from every leader,
which is disk2. It now waits for that deletion after the partition has ended.
