# tool5, tool3: a shard that lost a snapshot looked like one that was added later

**Found by** a model testing the operator's tools.

**Symptom.** After `force-rejoin`, `backup create --snapshot` exited with 0 and lacked the files of one shard, and `fsck` reported nothing if that shard had been added (tool5).
`snapshot diff` of an intact snapshot exited with 7 once a shard that was added later had been recovered (tool3).

**Cause.** `FileDeleted` means both an absent inode and an absent snapshot, and the backup took it for the former. Nothing recorded which shards had taken a snapshot.

**Fix.** On `FileDeleted` the backup reads the inode alone, and fails if it has a name. A snapshot records its number of shards from feature level 2 on. `fsck` asks all of those,
and a recovered shard reports a lost snapshot only if it is not known to be newer. If a shard may have lost one, a diff compares the trees.

**Cost.** An increment reads the inode of each created or deleted file once more. A snapshot has 3 more bytes.

**Limit.** For a snapshot from before feature level 2, `fsck` asks only the initial shards, and an increment from it is refused once an added shard has been recovered.

**Tests.** `TestSnapshotThatAShardHasLostIsReported`, `TestSnapshotThatPredatesARecoveredShardIsIntact` and `TestDiffOfSnapshotWithoutShardCountComparesTrees`.
On real processes, both symptoms showed before the fix and not after it.
