# key1: a power loss destroyed a finished download

**Found by** a model testing the fixes of the [recovery tools](section17-recovery-tools.md). It was a regression from their `O_TMPFILE`, and was never released.

**Symptom.** On ext4 without a journal, a power loss after `get` had exited with 0 left neither the new file nor the replaced one.

**Cause.** The file was synced with a link count of 0. The directory's `fsync` stored only the entry.

**Fix.** Another `fsync` follows the link, before the rename. That is one more per file.

**Test.** `TestDownloadSurvivesPowerLoss`.
