# dr3: a sleeping client recovered a lock across two switches

Found by a model testing the mirror.

- **Symptom:** its write overwrote an update made under the same lock in the other site.
- **Cause:** only a local acquisition voided a tombstone.
- **Fix:** no lock is recovered for a session from before the last promotion.
- **Cost:** a linearizable read for each recovered lock.
- **Test:** `TestLockIsNotRecoveredAcrossSwitches`.
