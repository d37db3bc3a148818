# user4: one chunked `PUT` blocked those of other files

Found by a model testing the clients and connectors.

**Symptom.** While a chunked `PUT` to a hard-linked file was stalled, a save of 5 bytes under a lock had no response in 40 s.

**Cause.** A body of unknown length reserved the whole 2 GiB for writes in place before its first byte. The fix of known32 sent requests without a condition that way.

**Fix.** The first 32 MiB count as one of the 32 transfers. Beyond them, a body of unknown length reserves from the 2 GiB in steps of 32 MiB. That alone deadlocks when several hold a part,
so a body that finds no room waits for the one overflow slot, whose holder needs no further reservation.

**Failed attempt.** The first fix reserved all 2 GiB after 32 MiB, so a larger stalled body still delayed every other large one.

**Alternative, not built.** A read timeout would fail uploads from a slow pipe.

**Cost and limits.** Large bodies can take 4 GiB instead of 2, and small ones come on top. Bodies still wait for each other once they exceed 2 GiB together.

**Tests.** `TestStalledChunkedPutBlocksNoOtherFile`, `TestStalledLargeChunkedPutBlocksNoOtherFile` and `TestGrowingBodiesFinishWithinTwiceTheBudget`. On real processes, a `PUT` of 40 MiB
beside a stalled one had no response in 25 s before, and succeeded after.
