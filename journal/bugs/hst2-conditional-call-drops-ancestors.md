# hst2: `RenameIfUnchanged` succeeds although the path of a precondition is gone

**Found by** a model testing the core.

**Symptom.** With 50 preconditions in 50 directories, 18 of 27 calls succeeded after another client had renamed one of those directories.

**Cause.** A request had room for 64 conditions, and `addConditions` dropped the ancestors that did not fit.

**Fix.** A request has every condition, or the call fails. From feature level 4 on it has room for 4,096, so the documented 64 preconditions still work. A refusal alone would have broken 64 files in one directory.

**Cost.** Below level 4, a conditional call whose paths have over 64 distinct entries is refused.

**Test.** `TestEveryPreconditionKeepsItsAncestors`, `TestPreconditionsWithoutRoomForAncestorsAreRefused`.
