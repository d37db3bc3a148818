# dav8, dav9: two regressions of the fix of round3 and round4

**Found by** a model reading 3dd6d50. Both then showed on real processes with rclone 1.60.1 and 1.73.3, and neither did after the fix.

## dav8: a delayed cleanup deleted another rclone's upload

**Symptom.** One rclone was suspended between its failed `PUT` and its `DELETE`. Another uploaded the path. The first resumed 12 s later, and deleted that file.

**Cause.** For [round4](round3-obsolete-upload-records.md), a failure expired 10 s after any later upload.

**Fix.** It stops counting only for the connection of that upload, which no other process uses.

**Cost.** round4 is wider again: a busy `rclone mount` sends its `DELETE` on another connection, and gets 409. With 12 other uploads, both versions did. A refusal is better than a loss.

**Open.** Every failure expires after 10 minutes, because a killed rclone sends no cleanup. A later cleanup deletes the file, which only the test has shown.

**Tests.** `TestDelayedCleanupKeepsAnotherRclonesUpload` failed before. Its last check and `TestRcloneDeletesItsUploadAfterEarlierFailure` are expected to fail.

## dav9: a repeated upload got 409

**Symptom.** A verification timed out while the storage servers were paused. With `--no-check-dest`, rclone's next attempt got 409.

**Cause.** `hasLookup` was set before the file was read for its checksums, so the failure counted as that of an ordinary lookup.

**Fix.** Only an answered lookup sets it. There is no cost.

**Test.** `TestRcloneRepeatsUploadAfterUnreadableVerification` failed before.
