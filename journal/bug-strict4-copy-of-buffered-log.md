# strict4: `cp` of a log with buffered appends does not end (open)

**Found by** the run of the mount's tests without leases, in one of three runs.

**Symptom.** In `TestCopyOfGrowingLogEnds/SameMountBuffersAppends`, `cp` still ran after 2 minutes.

**Cause.** Unknown. Four appenders that only fill a buffer may outpace the reads. Whether the second release does the same was not checked.

**Fix.** None was tried. Only that timeout, in that case, is an expected failure, with leases on or off.
