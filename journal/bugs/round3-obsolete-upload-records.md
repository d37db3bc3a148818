# round3 to round5: obsolete upload records refused rclone's DELETE

**Later.** The expiry of round4 caused a loss, and now holds for one connection only: see [dav8](dav8-delayed-cleanup-deletes-upload.md).

**Finder.** A model testing the latest fixes. All three are regressions against 3236469.

| ID | Symptom | Cause | State |
|---|---|---|---|
| round3 | The second `sed -i` on `rclone mount` got `EIO`. | An upload's record outlived rclone's own `DELETE`, `MOVE` or `COPY`. The next lookup differed from it, so a `DELETE` was refused. | Fixed: those requests remove the records at and below their paths. A record without any lookup stays, because its verification is pending. |
| round4 | `rm` got `EIO` after a save had cancelled an upload. | The failure stayed on record for 10 minutes, and no cleanup consumed it. | Narrowed: it expires 10 s after rclone's next successful upload of the path. |
| round5 | After two runs of `rclone copy` within 10 s, `rclone delete` got 409 for a few files. | A verification on a connection without uploads does not count, so the next `PUT` looks concurrent. | Open, as dav5. |

**Rejected, from reading the code.** Dropping a failure at once lets its cleanup, a second later, delete another rclone's upload.
For round5, any lookup that finds the upload unchanged could count as its verification. But a second rclone sends such a lookup before its own `PUT`, and the first would then delete that file. Both would replace a refusal by a loss.

**Cost.** A cleanup that is delayed until 10 s after a later upload deletes that upload. If a second rclone looks up and replaces a file between the first one's upload and verification, the first deletes the replacement, as in dav1.

**Tests.** `TestRcloneDeletesUploadThatItHasReplaced` and `TestSuccessfulUploadExpiresEarlierFailure`. round5 is an expected failure in `TestRcloneSucceedsWhereNothingWouldBeLost`.
A later run removed the calls of both fixes, and both tests failed with 409. `TestRcloneDeletesFileBelowDirectoryThatItHasReplaced` also fails if only the records below a directory stay.
