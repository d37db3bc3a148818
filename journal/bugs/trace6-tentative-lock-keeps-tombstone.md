# trace6: an old holder could recover a lock that had passed on

**Found by** a model testing the core, by reading. It was reproduced on the shard's state machine, not on real processes.

**Cause.** A tentative record consumes the file's tombstones when it is stored. If its reply is lost and the holder's record is then dropped, the resent
request returns the table without the holder. The client confirms with a release, which consumes nothing. After its unlock, the holder's new tombstone let it recover.

**Fix.** From feature level 2 on (`DropLocksCommand.check_tentative`), a drop adds no tombstone while a live session has a tentative record on the file.
Consuming tombstones at the confirmation was rejected: the shard cannot tell it from a withdrawal either, and it would change a client's request.

**Cost.** A holder whose record is dropped at that moment loses its locks on the file, even if the tentative record is compatible or is withdrawn.
The bug remains until every metadata server is upgraded.

**Test.** `TestRecoveryAfterDropBesideTentativeRecord`, which failed before.
