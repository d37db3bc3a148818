# dav7: rclone 1.73 overwrote files after a failed listing

**Found by** a model running the control of share5.

**Symptom.** `rclone copy --ignore-existing` replaced existing files after the listing of their directory had failed: without a vendor, for a file with over 1 GiB of holes, and in an outage.
The first two are regressions against 3236469, which answered those listings. rclone 1.60.1 uploads nothing.

**Cause.** `fs/march/march.go` matches the two listings before it checks their errors, so every source seems new.

**Fix, for a missing vendor.** Such an rclone sends no `X-OC-Mtime`, and can list nothing. Its `PUT` onto an existing file gets 403. The check has no state.

**Open** for the other causes, where the `PUT` equals an intended one. `--no-traverse` avoided the case with holes on real processes.

**Rejected, without building it.** Recording the failed listing, as for [a lookup](share5-rclone-overwrites-after-failed-lookup.md). One failed listing would make the server refuse
the pending uploads of `rclone mount`, like the [guards that were removed](guard1-rclone-guards-broke-ordinary-use.md).

**Cost.** Without a vendor, `rclone rcat` replaces no file. Its verification already failed.

**Test.** `TestRcloneOverwritesNoFileAfterFailedListing` failed before. Its last check is expected to fail.
