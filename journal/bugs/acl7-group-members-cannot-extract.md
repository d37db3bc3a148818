# acl7 = site11: a group's people could not extract the backup of a purged volume

**Found by** models testing people and groups (acl7) and the standby (site11).

**Symptom.** `backup extract` failed with "the backup has no key for this device". For the backup that a failback writes, it reported corruption.

**Cause.** It used only a grant to the device itself, and otherwise the cluster's keyring, unchecked. A backup also lacks the grants of expanded groups.

**Fix.** It also unwraps a group's grant with the group's keyring from the cluster. The cluster's keyring must contain the backup's last record.

**Cost.** **Still open** for an expanded volume, such as one with a wall. `ListMembers` must export the grants of the devices that still have a role, in a new field of the backup's keyring pages, and a restore must store them.

**Test.** `TestGroupMemberExtractsPurgedVolume`, whose case with a wall is marked.
