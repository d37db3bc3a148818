# inspect2: `fsck` could skip a volume without saying so

**Found by** a model testing the fix of oper9. A volume was undeleted between the check's last two listings. `fsck` exited with 0, counted none of its entries and printed no note, in 6 of 86 aimed runs.

**Cause.** The notes about deleted volumes came from a listing after the one that looked for undeletions.

**Fix.** The order is reversed, so a skipped volume is in the notes or fails the check.

**Test.** `TestFsckNeverSkipsUndeletedVolumeSilently` undeletes at each half round trip of a check, and failed before.
