# conn2: `fsync` of a new descriptor hides a failed commit

**Found by** a model testing the clients.

**Symptom.** With `--write-back` and a full quota, `printf ... > report && sync report` exited 0, and the file was empty.

**Cause.** `fsync` checked only the live buffer. A failure that only `close` had reported was known to `rename` and `link` alone.

**Fix.** The next `fsync` of the file returns it, and so does every descriptor that is open at that time. `rename` and `link` keep failing, because
the caller of that `fsync` need not be the writer.

Failing every later `fsync` too was rejected. After one lost `echo >> log`, a daemon's committed records would be reported as failed until a remount. Linux also reports an error only to the descriptors that it has by the first report.

**Cost.** None.

**Test.** `testSyncOfNewDescriptorReportsLostWrites`.
