# rack1: a recovery publishes a partial upload (open)

**Found by** a model testing the fix of oper6.

**Symptom.** After `force-rejoin`, a finished `put` of 14 MiB read as 36 MiB with zeros, and `fsck` exited with 0.

**Cause.** The link records no minimum generation of the contents, which are in another shard. No fix has been tried.

**Test.** `TestRecoveryPublishesNoIntermediateStateOfFinishedPut`.
