# remote9, remote8 and remote11: rclone deleted or read a version that it had not listed

**Open.** The fix below, of 60da8ca, is a [failed attempt](guard1-rclone-guards-broke-ordinary-use.md). It was removed, and the tests of these bugs are now expected to fail.

**Found by** a model testing WebDAV.

**Symptom.** `rclone move` out of the volume deleted an append that was acknowledged during the download (remote9). With `X-Omit-Checksums`, `rclone mount` returned a prefix of
a new version (remote8), and a download in parallel ranges mixed two versions (remote11).

**Cause.** rclone sends no conditions.

**Fix.** The server keeps the ETag that it has last reported to rclone, for 262,144 paths. It is the condition of rclone's `DELETE`, and with that header of each range. A mismatch gets 409,
and rclone's next attempt lists the file again. The `DELETE` is refused only once, because `rclone mount` repeats it without a listing. Below feature level 1 the check is not atomic.

**Open.** Another rclone's listing replaces the record, as in [share5](share5-rclone-overwrites-after-failed-lookup.md).

**Cost.** `rclone delete` can fail for a file that keeps changing. Until it refreshes its listing, `rclone mount` fails one `rm` of a file that another client has changed, and with that header its reads.

**Tests.** `TestRcloneDeletesOnlyTheListedVersion` and `TestRcloneWithoutChecksumsReadsRangesOfOneVersion` failed before. The reproduction scripts pass.
