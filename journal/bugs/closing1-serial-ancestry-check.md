# closing1: a distant restore of a deep tree timed out beside `chmod`

**Found by** a model testing the fix of trace8, which caused it. A restore of 18 levels at a round trip of 600 ms exited with 5 while a mount changed the innermost directory's mode.

**Cause.** Each conflict checked the ancestry with one lookup after another, now within the single timeout of the change.

**Fix.** The lookups run concurrently. The reproduction script passes.

**Cost.** A check no longer stops at the first changed entry. On links of up to 1 Mbit/s, `rm -r` beside a move at 60 levels took 11 to 49 s instead of 9 to 15 s.

**What remains (ending1).** A model testing this fix found that `checkDescendant` still takes a round trip for each level beyond 64. A restore of 140 levels at 150 ms exits with 5, and passed in 3236469.
An untried fix is to check the ancestry only after an attempt that had a reservation.

**Tests.** `TestDistantClientChangesBusyInodeWithinDeepAncestry` failed before. `TestDistantClientChangesBusyInodeBeyondEntryConditions` is expected to fail.
