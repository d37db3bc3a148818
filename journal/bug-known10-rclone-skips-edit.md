# known10: `rclone sync` skipped an edit that kept the size

**Found by** the project, whose docs listed it; a model then showed all three cases with exit code 0.

**Cause.** rclone compares only sizes without a vendor and with `--checksum`. With the vendor `owncloud` it compares whole seconds, and misses an edit in the second of the copied version.

**Fix.** A listing for an rclone without the vendor gets 403 with the flag to pass. A time that is less than 2 s old is stored or reported a second earlier for rclone, so the next run copies the
file again, in either direction.

**Rejected.**
- Refusing the `PUT`, with 403 for no vendor or 503 for a fresh file. From memory of its source, rclone deletes the target after a failed upload. A sync that uploads nothing, or downloads, would also pass.
- Serving `oc:checksums`, which a proxy showed to work. rclone asks for them in every listing, with or without `--checksum`, and servers cannot hash plaintext. Every `rclone ls`, and every
  directory opened in `rclone mount`, would download all its files. This was not built, and **`--checksum` remains open**.

**Cost.** rclone needs `--webdav-vendor owncloud` even to list. A fresh file is copied twice, and its copy is a second too old in between.

**Tests.** `TestRcloneWithoutVendorIsRefused`, `TestRcloneNeverGetsTheCurrentSecond`, and `TestRcloneGetsChecksum` as an expected failure.
