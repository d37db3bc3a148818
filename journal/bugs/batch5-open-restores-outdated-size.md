# batch5: an open through /dev/fd restores an outdated size

**Found by** a model testing recent fixes.

**Symptom.** With `--write-back`, a file of 6 MiB was opened with `O_TRUNC`, synced, and opened again as `/dev/fd/N`. A write and an `ftruncate` past the quota succeeded. `close` got `ENOSPC`, and the write was lost.

**Cause.** An open gave the estimate of holes the size from the last lookup. This open has no lookup, so the estimate returned to 6 MiB, and the `ftruncate` counted no hole.

**Fix.** An open uses the lesser of that size and the kernel's, which follows each truncate. An estimate that is too low costs only an early commit.

**Test.** `TestOpenWithoutLookupKeepsTruncatedSize`.
