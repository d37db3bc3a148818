# fs4: an unmount acknowledged writes after its last commit

**Found by** a model testing `--write-back`.

**Symptom.** `SIGTERM` beside an appender lost 2 to 12 acknowledged records, and the mount exited with 0.

**Cause.** A detached mount answers requests until it exits. Since request contexts became lazy, nothing on the buffered path noticed its end.

**Fix.** `Group.Close` sets a flag before its commit, and each write checks it under its buffer's mutex. A later write is committed before it returns, or fails.

**Cost.** None.

**Test.** `TestNoWriteIsBufferedAfterClose` and `TestEndOfMount/ConcurrentWriter`.
