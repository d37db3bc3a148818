# mirror2: a held snapshot read as corrupt after a failback

**Found by** an independent run of promotions and failbacks.

**Symptom.** The old primary had started a key epoch and placed a hold, and neither was mirrored. After the failback the snapshot was listed, but its files read as corrupt or missing, and `fsck` exited with 7.

**Cause.** The successor's keyring replaced the one that the snapshot needs. Both had used the same epoch numbers for different keys.

| Option | Assessment |
| --- | --- |
| Refuse the failback, or delete the snapshot | A fenced site cannot release a hold, and a deletion ends one without anyone's decision. |
| Merge the lost keys into the live chain | Sealed values name their key by epoch number alone, and the numbers collide. |
| Copy the replaced keyring for the snapshot | Chosen. It needs no key, so the mirror stays keyless. |

**Fix.** The failback copies the volume's records and grants, and those of its groups, for each such snapshot (`SnapshotInfo.has_own_keyring`). Only current members get the copy. A device without a grant in it gets
a clear refusal, and the recovery identity always has one. A shard compares a lookup's key epoch with the live one, so clients omit that for such a snapshot. `fsck` tries every keyring, and a backup stores the snapshot's.

**Test.** `TestFailbackWithForkedKeyringKeepsHeldSnapshotReadable`, with a lost key of a group too, and with fewer and more live epochs than lost ones.
