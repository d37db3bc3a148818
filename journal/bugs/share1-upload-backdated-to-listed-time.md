# share1 and remote6: two versions had one time, so rclone skipped the second

**remote6 is open, as known10.** No `PUT` or `PROPPATCH` is [backdated any more](guard1-rclone-guards-broke-ordinary-use.md). The wait of listings remains.

**Found by** two models testing WebDAV. share1 was a regression of the backdating of [known10](known10-rclone-skips-edit.md) and [api1](api1-rclone-download-skips-version.md).

**Symptom.** A mount wrote a file in second S, and rclone downloaded it. Another rclone then uploaded an edit of equal size from second S+1. No later download copied it.

**Cause.** The listing reported S at S+2, and until S+3 an upload could be backdated to S. Also, rclone 1.73 sets only the time if checksums match, by a `PROPPATCH`, which was not backdated (remote6).
And its `MOVE` gave a file the time from an earlier listing (part of remote8).

**Fix.** rclone gets no time that is less than 3 s old at the lookup, except in the verification of its upload. The listing waits for that. A file that changes meanwhile is reported as 3 s old,
which exceeds each earlier report and precedes each later version. A `PROPPATCH` is backdated like a `PUT`. rclone's `MOVE` keeps the file's time.

**Rejected.** Only waiting 3 s. A busy file would still be reported a second early, which is the time that the next upload gets.

**Cost.** The wait is up to 3 s instead of 2 s, and a busy file is reported up to 3 s early instead of 1 s.

**Tests.** `TestUploadIsNotBackdatedToAListedTime`, `TestRcloneSetsNoRecentTimeByProperty` and `TestRcloneMoveKeepsTime` failed before.
rclone 1.60.1 and 1.73.3 missed the edit of an idle and of a busy file before the fix, and copied both after it.
