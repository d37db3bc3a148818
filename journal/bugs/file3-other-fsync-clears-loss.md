# file3: another process's `fsync` lets an incomplete file be published

**Found by** a model testing the fixes of the mount's write path. The fix of edge8 introduced it.

**Symptom.** With `--write-back` and a full quota, a second process's `fsync` got `ENOSPC`. The writer had seen no error, and its `rename` replaced the old version by an empty file.

**Cause.** The mark of an incomplete file went away when any descriptor returned the error. A second failure also replaced the mark of the first.

**Fix.** The mark names the descriptors whose changes were discarded, over all failures, and stays until each has returned the error from a write or `fsync`.

**Test.** `TestPublicationFailsUntilEveryWriterKnowsOfTheLoss`.
