# api1: `rclone move` out of a volume deleted a version that it had not copied

**Found by** a model testing the SDK, the commands and WebDAV.

**Symptom.** Two versions of one size were written within a second, with a run of rclone between them. The next `rclone move` took the second for equal to its copy of the first, and deleted it.

**Cause.** The fix of [known10](known10-rclone-skips-edit.md) reported a time under 2 s old as a second earlier. Two such listings gave both versions the same time.

**Fix.** A `PROPFIND` of rclone that finds a recent file waits until its time is 2 s old, and looks it up once more. An unchanged file gets its true time, which no later write can have.
A file that has changed again is still backdated. Its second is at least one above that from before the wait, so the result exceeds every time that an earlier listing has reported.
A time of whole seconds waits until it is 3 s old, because until then another upload can be backdated to it. The verification of an upload does not wait. A directory's time is no longer backdated.

| Rejected | Why |
| --- | --- |
| Wait without a second lookup | The listed size and checksum of a busy file would be outdated, so each download would fail its verification. |
| Wait until the file stops changing | A log would block the listing for ever. |
| Subtract a number of seconds that depends on the ETag | Two versions can still collide, and the times are wrong by minutes. |

**Cost.** Such a listing takes up to 2 s longer, or 3 s after an upload; more if the cluster's clock is ahead. `rclone copy` of a file that was replaced twice a second took 2.0 to 3.0 s instead of 0.1 to 0.2 s, in four runs each.

**Tests.** The three in `rclone_time_test.go` failed before. `TestRcloneNeverGetsTheCurrentSecond` expected an earlier time in the response; it now expects that the second has ended.
The reproduction script needs the first run to end within the second, which it no longer does. A variant that writes the second version after 0.75 s regardless copied it in 10 of 10 rounds, and in 0 of 10 before.
