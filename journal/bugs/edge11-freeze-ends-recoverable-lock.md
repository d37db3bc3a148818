# edge11: a conditional `MOVE` ends a sleeping mount's lock

**Found by** a model following the others' leads.

**Symptom.** A mount slept with a `flock`. After a WebDAV `MOVE` with `If-Match` it got `ENOLCK`, although nobody had locked the file.

**Cause.** A freeze is a lock record, and the shard deleted a file's tombstones for every new record.

**Fix.** A record that is created by a release holds only a freeze, and keeps the tombstones. The leader's mark for counting freezes also selects this rule, so it applies from feature level 2 on and needs no field of its own.

**Cost.** None.

**Test.** `TestFreezeLeavesLocksRecoverable`, which also checks that a lock taken during the freeze still ends the recovery.
