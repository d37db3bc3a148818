# dav1 to dav5: limits of the guards for rclone and for lock holders

**Later.** The deletion of an upload whose source has changed is open again, as remote3, and uploads keep their true time: see [guard1 to guard7](guard1-rclone-guards-broke-ordinary-use.md).

**Found by** a model comparing the user docs with the promises of the second release. `docs/webdav.md` described each, but the known issues did not.

**dav1.** The deletion of an upload whose source has changed [is fixed](remote10-rclone-discards-copy-of-busy-file.md). If the verification finds another client's write, rclone's retry still overwrites that.
The retry's requests are those of a later `rclone copy`, which must overwrite it. rclone 1.73.3 verifies a `COPY` on another connection, so it always sees such a write.

A model recorded this through a proxy, on real processes with rclone 1.60.1. Another client appended between the `PUT` and its verification, and the destination ended in a slash:

| Run | Exit code | The edit |
| --- | --- | --- |
| `rclone copy` | 0 | Overwritten, and in the trash |
| `rclone copy --retries 1` | 1 | Kept |
| The same command again, as a user who wants the overwrite | 0 | Overwritten, and in the trash |

In 3 of 3 trials, the requests of the first run equalled those of the other two together: methods, paths, headers, bodies and order. Only timing and connections differ, and
[guards that relied on those](guard1-rclone-guards-broke-ordinary-use.md) were removed. So a server that refuses the retry also refuses the intended copy. The recommended configuration now has `--retries 1`,
so a failed run is no longer repeated by itself. With rclone's defaults, dav1 stays open.

**dav2.** The verification of an upload gets the uploaded size and checksums. With the current ones, rclone takes another client's write for corruption ([web3](web3-rclone-deletes-edited-upload.md)).
A build without that answer made rclone 1.60.1 fail a copy whose results a mount was editing. It would make each such upload a case of dav1, which is worse.

**dav3.** An upload with a recent time is stored a second early. With the true time, rclone skips a later edit of the source in that second ([known10](known10-rclone-skips-edit.md)).
A build stored the true time and delayed the upload until that second had ended. rclone 1.60.1 and 1.73.3 then noticed the edit by its checksum, but with `X-Omit-Checksums` or `--ignore-checksum`
they never copied it. Storing the true time with a marker would leave rclone's own view, and every download, as wrong.

**dav4.** A lock records at most 1,024 files, and a write in place has less than 2 GiB ([known32](known32-webdav-lock-holder-erases-writes.md)). Accepting more would erase a mount's write or separate hard links.

**dav5.** Each refused request is identical to one that loses data: a listing that compares only sizes, the cleanup after a failed upload, `rmdir` of a directory that seems empty, and
[a write through a hidden link](api2-rclone-writes-through-link.md).

**Tests.** `internal/frontend/dav/known_bugs_test.go` and `TestLockHolderSavesUnchangedFileOfALargeTree` are expected to fail.

**Open.** `TestRcloneRetryKeepsWriteOfOtherClient` is expected to fail for dav1.
