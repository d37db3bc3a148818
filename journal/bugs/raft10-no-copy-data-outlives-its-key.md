# raft10-no-copy: a shard's data outlived its key epoch

**Found by** the model that fixed [raft10](rev2-force-rejoin-ignores-followers.md), as a limit of that fix.

**Symptom.** One of three servers lost its link to the cluster group's leader, and kept following the shard. A key was rotated and a file written, and the two others lost their disks.
After `force-rejoin`, `ls /` failed with "data names key epoch 2 or later, but the keyring ends at epoch 1".

**Cause.** Raft groups replicate independently, so a server could store ciphertext without the entry that holds its key.

**Fix.** `consensus/prerequisite.go`. A shard's entry or snapshot names the newest entry of the access log that its author had applied. A server drops it until it has applied that too.
A gate reads the cluster group when a request names an epoch that it does not know, so the leader has the key's entry before it proposes the data. A recovery takes the longest log
of any survivor, so it has the key of all surviving data. The field is not part of any state machine, and needs no feature level.

A server whose replica of the cluster group makes no progress for 200 ms copies the committed entries, or a snapshot, from the shard's leader. That delay only decides who sends them.

| Rejected, without building it | Why |
| --- | --- |
| Storing each epoch in the shards | It needs the grants and approvals of up to 9,000 devices, in every shard and at every rotation. |
| Waiting until most servers of the shard have the epoch | With three servers that is true at the commit, and the survivor can be the third. |
| Dropping the appends without a copy | Two broken links would stop a shard after each revocation. |
| Listing a directory without its unreadable entries | The data stays lost, and after the next rotation such an entry looks like tampering. |

**Cost.** 3 to 11 bytes for each entry. After an entry of the access log, a follower that gets a shard's append first drops it, and the leader sends it again. An emptied server gets the
cluster group before any shard. None of that was measured.

**Limits.** A server of an earlier release neither sets nor checks the field. The creation of a volume is no prerequisite, so a recovery can still lose a whole new volume.

**Tests.** `TestSurvivorsOfAShardHaveTheKeysOfItsData`, `TestShardAcceptsNoDataWhoseKeyItsServersCannotCopy`, `TestServerWithoutLinkToLeaderCopiesPrerequisites` and
`TestCiphertextOfUnknownEpochMissesTheCache`. The symptom above was shown on real processes before the fix, and not after it. `TestForceRejoinWithShardAhead` runs with the field, and also
without it, as an earlier release would send the appends. `model/prerequisite.pml` checks the rule.
