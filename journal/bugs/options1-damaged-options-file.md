# options1: a damaged `OPTIONS` file kept a drive from starting

**Symptom.** A review flipped single bits in Pebble's `OPTIONS-*` file of a fragment index: 47 of about 2,990 flips made every later start fail. So did a missing
`marker.format-version.*`. The index can be rebuilt from the log, but no rebuild began.

**Cause.** `isIndexDamage` listed the errors that mean damage. Pebble reports these cases as plain formatted errors.

**Options.** Matching two more messages would leave the next kind of damage open. So the rule is inverted: every error of `pebble.Open` counts as damage, except a failed system call other
than `ENOENT`. Its risk is a needless rebuild, which costs time and no data. The one foreseeable case is a directory that is in use, so the store takes Pebble's lock before it opens the index.

**Tests.** `TestIndexWithDamagedOptionsIsRebuilt`, `TestIndexWithMissingOrTruncatedFileIsRebuilt` and `TestIndexInUseIsNotRebuilt`. The first two fail without the fix.
