# cli10: restoring the root ends all WebDAV locks

**Found by** a model testing the SDK, the commands and WebDAV.

**Symptom.** After `snapshot restore @monday/`, a `PUT` without the token overwrote a locked document. The snapshot's own locks came back too.

**Cause.** The locks are extended attributes of the root, and a restore replaced all of those.

**Fix.** A restore neither copies nor removes attributes with the locks' prefix. Restoring only `user.*` was rejected, because the SDK can set any name.

**Cost.** None.

**Test.** `TestRestoreOfTheRootNeitherEndsNorRevivesLocks`.
