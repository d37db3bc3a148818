# web3, web2: two regressions from the checksums for rclone

**Found by** a model testing the WebDAV fixes.

**Symptom and cause.** rclone compared its upload with the checksum of a mount's later edit, and deleted the file (web3). A listing hashed the holes of a sparse file without a bound (web2).

**Fix.** Only a directory's entries have checksums, and only with at most 1 GiB of holes. That reopens a part of known10.

**Remains.** rclone also deletes an upload whose size has changed (web3-size).

**Tests.** `TestRcloneVerifiesNoUploadAgainstALaterWrite`, `TestListingHashesOnlySmallHoles`.
