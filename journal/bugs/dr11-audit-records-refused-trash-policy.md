# dr11: the audit log recorded a `trash policy` that was refused

**Found by** a model testing the trash. Of two concurrent calls, the loser gets a conflict, and both are logged.

**Cause.** The entry goes to the cluster group before the change goes to the volume's shard.

**Fix.** The leader runs one change of a shard's policies at a time, and checks its version before it records it. Recording afterwards was rejected, because a crash would then omit a change that has applied.
For the same reason, an attempt that a failover interrupts still leaves an entry, and its repetition adds another. `trash purge` also records first, but nothing refuses it afterwards.

**Test.** `TestAuditOmitsRefusedTrashPolicy`.
