# dr11: the audit log records a `trash policy` that was refused

**Found by** a model testing the trash. Of two concurrent calls, the loser gets a conflict, and both are logged.

**Cause.** The entry goes to the cluster group before the change goes to the volume's shard.

**Open.** Recording afterwards could omit a change that has applied. No fix was run.

**Test.** `TestAuditOmitsRefusedTrashPolicy`, expected to fail.
