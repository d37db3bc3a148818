# dav1 to dav5: limits of the guards for rclone and for lock holders

**Found by** a model comparing the user docs with the promises of the second release. `docs/webdav.md` described each, but the known issues did not. None is fixed, and no code was tried:
each option below was rejected by reading.

**dav1.** If the source changes between the end of an upload and its verification, rclone reports corruption and deletes the upload, which has replaced the old version. With rclone 1.60.1 and `--retries 1`,
the volume then had neither; with 3 retries it got the newest. The requests are `PUT`, `PROPFIND` and `DELETE`, like those of an overwrite that is followed by an intended removal.

| Rejected | Why |
| --- | --- |
| Refuse a `DELETE` soon after an overwrite | It fails `rclone copy` followed by `rclone delete`, and no timeout bounds how long rclone hashes its source. |
| Refuse it only on a connection that has uploaded | It fails `rm` in `rclone mount`, and rclone can send the `DELETE` on any connection. |
| Compare the body with the upload's checksum header | Both describe the source from before the change. |

**dav2.** The verification of an upload gets the uploaded size and checksums. With the current ones, rclone deletes another client's write ([web3](bug-web3-rclone-deletes-edited-upload.md)), which is worse.

**dav3.** An upload with a recent time is stored a second early. With the true time, rclone skips a later edit of the source in that second ([known10](bug-known10-rclone-skips-edit.md)). Delaying
the response does not help, because rclone has read the source by then. Storing the true time with a marker would leave rclone's own view, and every download, as wrong.

**dav4.** A lock records at most 1,024 files, and a write in place has less than 2 GiB ([known32](bug-known32-webdav-lock-holder-erases-writes.md)). Accepting more would erase a mount's write or separate hard links.

**dav5.** Each refused request is identical to one that loses data: a listing that compares only sizes, the cleanup after a failed upload, `rmdir` of a directory that seems empty, and
[a write through a hidden link](bug-api2-rclone-writes-through-link.md).

**Tests.** `internal/frontend/dav/known_bugs_test.go` and `TestLockHolderSavesUnchangedFileOfALargeTree` are expected to fail.
