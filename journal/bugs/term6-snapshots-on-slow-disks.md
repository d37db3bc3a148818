# term6: snapshots timed out on slow disks

**Found by** a model testing slow links and disks. vote2 is its duplicate, found by a model testing the fixes of leadership: `snapshot create` timed out while the quorum included a disk with syncs of 1.4 s.

**Symptom.** With syncs of 1.1 s on all metadata servers and a few writers, a concurrent `snapshot create` and `backup create` both exited with 6 after 30 s.

**Cause.** A creation takes four commits in a row, there 9 to 13 s, and an attempt was abandoned after 10 s. That included the wait for another creation, so a waiter's first attempt was certain to fail.

**Fix.** An attempt has 30 s, a call's default timeout, from when it has the volume's lock. The leader does not discard a snapshot that it is still creating.

**Failed attempt.** Raising the age of every discard to 30 s kept the blocks of a failed leader's cut for that long, and 20 of 200 seeds with snapshots or moves failed.

**Cost.** While a shard has no leader, an attempt held its lock for 30 s instead of 10 s, until the fix of [survey2](survey2-snapshot-time-precedes-contents.md). The timeout of a freeze is unchanged.

**Limit.** Creations of one volume still take turns, and one is repeated if the shards freeze over 1 s apart. So a queue of them on such disks can outlast a caller's timeout.

**Test.** `TestConcurrentSnapshotsNeedOneAttemptDespiteSlowSyncs` failed before. On real processes, both commands succeeded in 4 of 4 runs, the slowest after 22 s.
