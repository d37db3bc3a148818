# batch2: a concurrent write takes the quota of an accepted write

**Found by** a model testing recent fixes.

**Symptom.** With `--write-back` and a quota of 12 MiB, two threads each wrote 8 MiB to a file. In 8 of 20 rounds both writes succeeded, one `close` got `ENOSPC`, and its file was empty.

**Cause.** The first write passed the check of the free space, and joined its batch later. In between, the second found nothing to commit first, and took the space.

**Fix.** The check is repeated as a change joins its batch, under the mutex that the search for buffered changes takes too. If it fails, the change is committed before its call returns. Now 0 of 40 rounds lose a write.

**Cost.** Two more mutex acquisitions per buffered write, not measured.

**Test.** `TestConcurrentWriteDoesNotTakeAcceptedSpace`. On a real mount, 8 threads made 4,123 random writes, truncates, creations and closes, of which a quota refused 708. No `close` failed, and each file matched a model.
