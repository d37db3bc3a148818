# trace1: an open `O_TMPFILE` file was lost in a pause

**Found by** a model testing the core. A mount was stopped for 35 s just after `open`, `write` and `fsync` of its first file. `pread` then gave `ESTALE`.

**Cause.** The creation's hold ends with the session, unless the session has asked for retention. `OPEN` and `CREATE` ask before they reply, since known40-open-file. `TMPFILE` left
that to the periodic task, 1 to 1.5 s later.

**Fix.** `TMPFILE` takes its handle through `OpenHeld` too. That costs one more commit per temporary file.

**Test.** `TestFirstTmpfileOutlastsItsSession`, which failed before.
