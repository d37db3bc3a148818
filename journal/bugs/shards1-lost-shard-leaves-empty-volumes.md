# shards1: a volume of a lost shard was empty, without an error

**Found by** a model comparing the manual with the promises.

**Symptom.** After `force-rejoin --lost-shards`, a volume whose names were in that shard listed as empty, and `fsck` reported nothing. A backup of it was empty too.

**Cause.** A shard stores no root inode until a volume's first change, so a lost volume looked like an unused one.

**Fix.** A recovery whose first entry has index 1 records that the shard restarted empty. No command reads that record, so replicas of two releases do not diverge. The shard serves no names until its leader has
reported it. The cluster group then marks each volume of that shard, and the gates refuse every request for its names with `DataMissing`. `fsck` names it. Members, holds and the deletion still work.
The mark is part of the volume's record, so a failback replaces it together with the files. The mirror stops at a recovery before it could copy the mark to an intact standby.

| Rejected option | Why |
| --- | --- |
| Suspend the volumes until `backup confirm` | The recovery's steps confirm every volume before `fsck`, which would hide the loss again. |
| Mark the volumes before the shard restarts | If its log is found in between, intact volumes stay refused. |
| Check only in the gate | A request that it has admitted during the outage waits for the shard's first leader. |

**Cost.** One lookup of an absent key in each read of names. An unused volume of that shard is refused too. Below feature level 4 the leader only logs an error.

**Test.** `TestForceRejoinEmptiesOnlyShardThatIsDeclaredLost`.

`FuzzMemberRequests` then showed that one false report from a metadata server marked intact volumes. The cluster group now asks the shard before it marks any.
