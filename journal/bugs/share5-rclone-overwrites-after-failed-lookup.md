# share5: rclone overwrote a file whose lookup had failed

**Found by** a model testing WebDAV. It was a regression of the refusals of [known10](known10-rclone-skips-edit.md).

**Symptom.** `rclone copy --no-traverse` replaced a file with over 1 GiB of holes despite `--ignore-existing`, `--update`, `--immutable` or `--backup-dir`, and exited with 0.
The fixing model showed the same for any file without a vendor, and after a lookup that timed out while the metadata servers were paused.

**Cause.** In `fs/march/march.go`, rclone takes every error of a destination's lookup for absence, so no status would do. `copyto` and `moveto` do report the error.

**Fix.** The server records each failed lookup of rclone. Until rclone has listed that file or looked it up, a `PUT`, `COPY` or `MOVE` that would replace it gets 409 with the lookup's error.
The `DELETE` after that `PUT` is refused like any cleanup. A failed verification is not recorded, because rclone repeats that upload without a lookup.

**Rejected.** Answering the lookup without a checksum: `move --checksum` would delete edits again, and an outage would still cause the loss.

**Open.** Requests do not identify their process, so another rclone's listing ends the record.

**Cost.** After a failed lookup, `rcat` and `--no-check-dest` need a listing before they replace that file.

**Tests.** `rclone_lookup_test.go`. `requireRefusedWithoutChecksum` asserted the overwrite; it now expects 409, and success with `X-Omit-Checksums`.
On real processes, rclone 1.60.1 and 1.73.3 each lost the file in 9 of 9 kinds of upload before, and in none after.
