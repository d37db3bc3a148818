# known10: `rclone sync` skipped an edit that kept the size

**Open for an edit in the second of an upload.** Storing an earlier time, of 4fad571, is a [failed attempt](guard1-rclone-guards-broke-ordinary-use.md). The other fixes remain.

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

## Files without a checksum

**Symptom and cause.** A file with over 1 GiB of holes was listed without a checksum, so `--checksum` compared only sizes, and `move --checksum` deleted an edited source.
The model that fixed this found the same for a damaged file, where that source is the only readable copy.

**Fix.** rclone's lookup of such a file, and the listing of its directory, get 403 with its name and the header that omits all checksums. The response starts only after the entries are described.
If a keepalive has started it, or after 32,768 entries, the server aborts it and logs the reason.

| Rejected, without building it | Why |
| --- | --- |
| Hash all holes | One `truncate` to 1 EiB would make a listing endless ([web2](web3-rclone-deletes-edited-upload.md)). |
| An error status for the one entry | From memory of its source, rclone omits such an entry, so `sync` would delete the other copy. |
| A checksum that matches nothing | Each download would fail its verification, after it has replaced the local file. |

**Cost.** rclone needs `X-Omit-Checksums` for a directory with such a file, even for `ls`. Its listings are buffered in batches of 32,768 entries instead of 64.

**Tests.** `TestListingHashesOnlySmallHoles`, which expected a checksum and now expects the refusal, and `TestRcloneGetsNoDamagedFileWithoutChecksum`.
With rclone 1.60.1 on real processes and a sparse file, `sync --checksum` in both directions and two forms of `move --checksum` exited with 0 before the fix, and the moves deleted the edit. After it all four exit with 1 and keep both copies.
