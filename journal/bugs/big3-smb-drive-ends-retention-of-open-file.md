# big3: an SMB drive of over 32 volumes ended the retention of files that were open in others

**Found by** a model testing large directories.

**Cause.** A session has one retention per shard, and dropping an unused volume's caches released it.

**Fix.** Only the share's close releases it, as in the mount.

**Test.** `TestOpenFileOutlastsSleepAfterUseOfManyVolumes`.
