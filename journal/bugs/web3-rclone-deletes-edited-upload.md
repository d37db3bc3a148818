# web3, web3-size, web2, fuse1, fuse5, retry4: rclone and the checksums

**Found by** a model testing the WebDAV fixes (web2, web3), and a model testing the first fix of those (fuse1, fuse5).

**Symptom and cause.** rclone verifies an upload with a `PROPFIND`. It took a mount's later edit for corruption, and deleted the file: by its checksum (web3), and in every release by its size (web3-size).
A listing hashed the holes of a sparse file without a bound (web2).

**Failed fix.** f191ece gave checksums only to a directory's entries. Then `rclone move --checksum FILE` took an edit for equal and deleted its only copy (fuse1), and a download in parallel ranges
exited with 0 and a mix of generations (fuse5). It also left web3-size.

**Fix.** Every lookup has checksums again. The server hashes the body of each `PUT` of rclone, and gives that size and checksum to rclone's next lookup of the file, within 10 s. So upload and
verification are one operation, which precedes the edit. If two uploads of one path await verification, one of them must fail it, and one `DELETE` is refused.

**Rejected.** Refusing the `DELETE`, or failing the verification: rclone then retries, and overwrites the edit.

**retry4.** That fix gave the answer to whichever rclone asked first, and I took the race for negligible. A model testing it lost 8 of 187 uploads beside a polling `rclone lsl`. Now only a connection
that has carried an upload gets that answer. A lookup on any other gets the current version and, if that differs, makes the server refuse one `DELETE`. The same script then lost 0 of 185.

**Limits.** If rclone verifies on a new connection, or a second uploading rclone takes the answer, the uploader can report a changed file. Its retry then overwrites the edit, as any later copy would.
A file with over 1 GiB of holes has no checksum, and rclone is [refused](known10-rclone-skips-edit.md#files-without-a-checksum); without that bound, listing a sparse file of 1 TiB would hash 1 TiB.

**Tests.** `TestRcloneVerifiesNoUploadAgainstALaterWrite`, `TestUnverifiedUploadOfRcloneExpires`, `TestConcurrentUploadsOfRcloneKeepTheFile` and `TestRcloneGetsChecksumOfASingleFile` failed before.
`TestLookupByAnotherRcloneKeepsEditedUpload` and `TestVerificationOnNewConnectionDeletesNoEdit` failed before retry4's fix. The scripts of fuse1, fuse5 and known10 pass with rclone 1.60.1.
