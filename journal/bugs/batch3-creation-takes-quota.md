# batch3: creating files takes the quota of an accepted write

**Found by** a model testing recent fixes.

**Symptom.** With `--write-back` and a quota of 8 MiB, a write of 7.5 MiB and the creation of 200 empty files succeeded. `close` got `ENOSPC`, and the write was lost.

**Cause.** An empty file uses one block, and the estimate of free space counted neither creations nor spare files.

**Fix.** Each creation of a regular file, with or without a name, counts one block, and commits the buffered writes first if that may not fit. The estimate of the free quota leaves room for the 32 spare files.
Now the write is stored, and the last creations get `ENOSPC`.

**Cost.** With `--write-back`, a creation waits for an expired estimate as a write does: about once a second, for at most 1 s per limit. Buffering stops 128 KiB before the quota.

**Test.** `TestCreationsDoNotTakeAcceptedSpace`, whose four cases failed before.
