# known10: `rclone sync` skipped an edit that kept the size

**Found by** the project, whose docs listed it; a model then showed all three cases with exit code 0.

**Cause.** rclone compares only sizes without a vendor and with `--checksum`. With the vendor `owncloud` it compares whole seconds, and misses an edit in the second of the copied version.

**Fix.** A listing for an rclone without the vendor gets 403 with the flag to pass. A time that is less than 2 s old is stored or reported a second earlier for rclone, so the next run copies the
file again, in either direction.

**Rejected.**
- Refusing the `PUT`, with 403 for no vendor or 503 for a fresh file. From memory of its source, rclone deletes the target after a failed upload. A sync that uploads nothing, or downloads, would also pass.
- Serving no checksums, which was the first decision. rclone asks for them in every listing, with or without `--checksum`, and servers cannot hash plaintext. That left `--checksum` skipping edits.
- A made-up checksum that matches nothing. rclone compares it after each transfer.
- Storing the checksum in an extended attribute. A listing would then change files, and need the writer role.

**Fix of `--checksum`.** A `PROPFIND` that names `oc:checksums` reads each file from one generation, and caches its SHA-1 and MD5 by ETag. The response has white space every 20 s meanwhile.
A stored property of that name is hidden, because it would outlast an edit. With rclone 1.60.1 on real processes, `sync --checksum` copies an edit in both directions; on 3236469 it skipped both.

**Cost.** rclone needs `--webdav-vendor owncloud` even to list. A fresh file is copied twice, and its copy is a second too old in between. The first `rclone ls` of 128 MiB
took 0.51 s instead of 0.12 s, and the second 0.13 s, in one run on one machine. Over a slow link it takes as long as a download. The header `X-Omit-Checksums` avoids that.

**Tests.** `TestRcloneWithoutVendorIsRefused`, `TestRcloneNeverGetsTheCurrentSecond`, `TestRcloneGetsChecksum`, `TestSlowListingSendsKeepalives`.
