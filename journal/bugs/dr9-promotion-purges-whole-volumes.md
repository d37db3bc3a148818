# dr9: a promotion during a failback purged whole volumes

Found by a model testing the mirror.

- **Symptom:** after `mirror detach`, the old primary lost every volume whose first round had not ended, holds included.
- **Cause:** it dropped its checkpoint because the successor had none, and a promotion purges a volume without one.
- **Fix:** it keeps its own checkpoint, or cuts one. A promotion also adopts a local snapshot, for a failback that an earlier release began.
- **Cost:** none.
- **Test:** `TestFailbackAfterDetachCanBePromotedBeforeItsFirstRound`.
