# disk3: a second force-rejoin reused the first one's recovery number

**Found by** a model testing the recovery fixes.

**Symptom.** After a second recovery, from a server that had missed the first, one generation named two contents, and truncated blocks stayed on the storage servers.

**Cause.** The number was that of the surviving log plus 1. No metadata server that is left need know what the lost ones have used.

**Fix.** The command first reserves a number above what the metadata servers and a majority of the storage servers know. That majority stores it durably before any group uses it
(`meta/recovery_number.go`). All groups then recover with that number.

| Source of the number | Result |
| --- | --- |
| The clock | 24 bits of minutes need a wait of up to a minute, give IDs above 2^53, and repeat after a clock is set back. |
| The storage servers' placement epochs and feed cursors | The epoch does not outlast a restart, and the saved cursors are 30 s old or more. |
| Another recovery once a cursor is ahead | Generations repeat until then. |
| A file on the storage servers | Chosen. |

**Cost.** For the loss of a majority, `force-rejoin` refuses without a majority of the storage servers, unless `--lost-storage` names the others. At first it also refused
for a minority, which `replace.txtar` showed to break a documented use. Recovery numbers have gaps.

**Limits.** A number can still repeat if no storage server that recorded it answers: all are lost or emptied, or the surviving placement map predates them. The command of an older
release reserves none.

**Tests.** `TestSecondRecoveryFromServerThatMissedTheFirst`, `TestForceRejoinWithoutStorageMajority`.
