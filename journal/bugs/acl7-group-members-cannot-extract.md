# acl7 = site11: a group's people cannot extract the backup of a purged volume

**Found by** models testing people and groups (acl7) and the standby (site11).

**Symptom.** `backup extract` fails with "the backup has no key for this device". For the backup that a failback writes, it reported corruption.

**Cause.** It uses only a grant to the device itself, and otherwise the cluster's keyring, which was unchecked. A backup also lacks the grants of expanded groups.

**Fix.** **Still open**, except that the cluster's keyring must contain the backup's last record, so the refusal is true. Unwrapping a group's grant with the group's keyring
was built and reverted, because it [admitted later members of the group](chk6-walled-joiner-extracts-backup.md).

**Cost.** A fix needs a backup to record the devices that have a role through a group, with the grants of expanded groups, in a new field of its keyring pages. A restore must store those grants.

**Test.** `TestGroupMemberExtractsPurgedVolume`, marked with and without a wall.
