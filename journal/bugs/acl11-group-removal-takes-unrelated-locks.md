# acl11 = win10: leaving a group ended locks in unrelated volumes

**Found by** models testing people and groups (acl11) and SMB (win10).

**Symptom.** After `group remove tax bob`, another client got Bob's lock in a volume of another group, and his download failed.

**Cause.** The shards could be asked for records in one volume only, so a removal from a group ended all sessions.

**Fix.** From feature level 4 on, each shard lists the volumes in which a session has records, and the session ends only if its device has lost one. If the query fails, all still end.

**Cost.** One query of each shard for a removal of a connected device. A drive with a lock in a lost volume still loses its one session.

**Test.** `TestRemovalFromGroupEndsOnlyLocksInLostVolumes`.
