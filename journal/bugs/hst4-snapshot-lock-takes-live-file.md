# hst4: a lock on a snapshot's file locks the live file

**Found by** a model testing the core.

**Symptom.** While the client held any lock on the live file, a lock through `OpenSnapshot` succeeded and excluded other clients from the live file.

**Cause.** The client's lock table was keyed by volume and file, and checked for a snapshot only on the handle of the first caller.

**Fix.** The key has the snapshot's ID. So a snapshot's reads also no longer fail for a lost live lock.

**Test.** `TestSnapshotRefusesLockBesideLiveLock`.
