# chk2: an SMB watch missed a write that closely followed its start

**Found by** a model testing the fix of big5, which caused it.

**Cause.** The first listing, which later ones are compared with, was taken after the watch had been confirmed.

**Fix.** The watch starts with one page. An entry beyond it counts as changed at the first poll, unless it is still as it was created.

**Cost.** A watch of contents in a directory of several pages gets one needless `STATUS_NOTIFY_ENUM_DIR`.

**Test.** `TestWatchReportsWriteThatFollowsItsStart`.
