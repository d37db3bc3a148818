# rec2: a series of key rotations stalls a shared log

**Found by** a model that checked recorded histories.

**Symptom.** Ten revocations in 5 s, without any fault, delayed all of 2,000 distant appenders by over 30 s, and 1,658 appends failed.

**Cause.** Each key epoch cost the waiting appends some of their [four copies](../length-oracle.md), after which they committed one at a time. `StaleKeyEpoch` ended the
combiner's term, which voided every copy sealed for it. A copy that the leader refused as stale counted too.

**Fix.** The holder of a lease keeps it, loads the key, and seals the same draft again. Base and batch are unchanged, so that discloses nothing. A refused copy is
sealed again with the same combiner and copy number. The combiner drafts a number once, so a server that keeps both gains nothing.

**Cost.** The file waits while the holder loads the key.

**Test.** `TestKeyRotationsWasteNoCopies`. On real processes, the longest append of the same run took 3.0 s.
