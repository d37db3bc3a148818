# remote10, remote3 and part of dav1: a copy of a busy file deleted the previous copy

**remote3 is open.** The refused `DELETE` and the verification of a `COPY`, both of 60da8ca, are [failed attempts](guard1-rclone-guards-broke-ordinary-use.md). Only the check of `OC-Checksum` remains, for fewer requests.

**Found by** a model testing WebDAV. remote10 was a regression of the checksums of [known10](known10-rclone-skips-edit.md).

**Symptom.** The destination had no version after `rclone copy` of a changing file: from another WebDAV server (remote10), within the volume (remote3) or from a local disk (dav1).

**Cause.** rclone compares the result with its source's checksum, and deletes it if they differ. It has replaced the old version by then.

**Fix.**
- A `PUT` whose body differs from the SHA-1 in `OC-Checksum` gets 400, so the old version stays.
- One `DELETE` is refused if it follows an overwrite and its verification without another listing or lookup. Each rclone command that means to delete a file lists it first.
- A `COPY` is verified like a `PUT`. Before, rclone deleted another client's edit of the fresh copy, as in [web3](web3-rclone-deletes-edited-upload.md).

**Rejected.** Omitting the checksum from the verification: `rclone move` would delete the changed source.

**Cost.** `rclone mount` deletes without a listing. So without `X-Omit-Checksums`, its first `rm` of a file that it has just overwritten fails. With that header no upload fails for its checksum, so the guard is off.

**Tests.** `TestRcloneUploadWithWrongChecksumKeepsOldFile`, `TestRcloneKeepsCopyOfAChangedSource`, `TestRcloneVerifiesNoCopyAgainstALaterWrite` and `TestRcloneKeepsAVersionIfItsSourceChanges` failed before.
With an append just after the upload's last byte, rclone 1.60.1 and 1.73.3 left no file in 12 of 12 runs before, and in 0 of 12 after. The reproduction scripts pass.
