# closing1: a distant restore of a deep tree timed out beside `chmod`

**Found by** a model testing the fix of trace8, which caused it. A restore of 18 levels at a round trip of 600 ms exited with 5 while a mount changed the innermost directory's mode.

**Cause.** Each conflict checked the ancestry with one lookup after another, now within the single timeout of the change.

**Fix.** The lookups run concurrently. The finder's script passes.

**Test.** `TestDistantClientChangesBusyInodeWithinDeepAncestry`, which failed before.
