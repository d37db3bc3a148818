# meta1: directory changes use up the metadata reserve

**Found by** a model testing the metadata servers.

**Symptom.** Below the reserve, `put` was refused, but directories with large extended attributes filled the disks. Then nothing could be deleted.

**Cause.** Only commits and read leases checked the space.

**Fix.** Creations, links, growing extended attributes and the records of a restore check it too. The leader first reads the operation's outcome, so a resent change that has
applied is not refused, and the client aborts the operation before it reports `NoSpace`. Renames stay allowed; a longer name adds a few hundred bytes to one entry.

**Test.** `TestFullMetadataDisksRefuseWritesButNotRemovals`.
