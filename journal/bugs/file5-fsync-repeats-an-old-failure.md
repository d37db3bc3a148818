# file5: `fsync` keeps failing after one lost write

**Found by** a model testing the fixes of the mount's write path. The fix of conn2 introduced it.

**Symptom.** With `--write-back`, a shell's append was lost to a full quota. A daemon then opened the log, and 20 of its 20 `fsync` calls gave `ENOSPC`, although every record was stored.

**Cause.** A descriptor did not record that it had reported the failure.

**Fix.** It reports each failure once, as on Linux. A descriptor whose own buffer failed still fails until it is closed.

**The same model's lead.** `put -r` syncs each source that it records in its checkpoint, and ignored the error. That took the only report, so `put` copied the incomplete
file and exited 0, and a later `sync` would have succeeded. It now fails for that file and does not copy it. A file that changed in the last 2 s is not synced, and keeps its report.

**Cost.** None.

**Tests.** `testSyncReportsEachLossOnce`, `testPutReportsLostWrites`.
