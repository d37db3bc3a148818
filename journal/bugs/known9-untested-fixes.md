# known9: two fixes had no test

**Found by** a model reading the project's history. Both fixes proved right.

| Fix | Test | Without the fix |
| --- | --- | --- |
| 55e1b9c: a deposed coordinator cut a temporary snapshot that lacked an added shard | `TestDeposedCoordinatorReturnsNoSnapshotThatLacksAShard` | The snapshot is returned, in 10 of 10 runs |
| d14d59e: two mounts of one process failed if they started together | `TestMountsOfOneProcessStartConcurrently` | A mount finds 2 or 3 new descriptors, in 5 of 5 runs |

**Failed attempts.** I first withheld only Raft messages from the coordinator, and then all requests of other servers. In most runs it still learned of the shard, from the
replies to its own surveys. The test drops both kinds of frame in both directions, and fails if the coordinator knew.
