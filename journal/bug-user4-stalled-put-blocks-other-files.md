# user4: one chunked `PUT` blocked those of other files

Found by a model testing the clients and connectors.

**Symptom.** While a chunked `PUT` to a hard-linked file was stalled, a save of 5 bytes under a lock had no response in 40 s.

**Cause.** A body of unknown length reserved the whole 2 GiB for writes in place before its first byte. The fix of known32 sent requests without a condition that way.

**Fix.** The first 32 MiB count as one of the 32 transfers. Only a larger body reserves from the 2 GiB.

**Alternatives, not built.** Reserving as the body grows deadlocks when several hold a part. A read timeout would fail uploads from a slow pipe.

**Cost and limits.** A chunked body in place that has passed 32 MiB still delays other writes in place above 32 MiB. The memory of small bodies now comes on top of the 2 GiB.

**Test.** `TestStalledChunkedPutBlocksNoOtherFile`. `TestStalledLargeChunkedPutBlocksNoOtherFile` shows the limit.
