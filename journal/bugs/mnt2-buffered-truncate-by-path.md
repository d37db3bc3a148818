# mnt2: a buffered `truncate` by path erases a later append

**Found by** a model testing the mount.

**Symptom.** With `--write-back`, a thread opened a log and truncated it by path. The truncate was committed at `close`, over another mount's synced record.

**Cause.** The kernel sends `O_TRUNC` as a SETATTR without a handle. The mount took any such request for it if that thread had just opened the file.

**Fix.** It buffers the truncate only if the thread is in a call that opens a file, and commits it otherwise. A read-only open forgets the earlier handle.

**Cost.** One trace per `O_TRUNC`. An untraced `O_TRUNC` is a commit of its own, so other clients can see the empty file. [A later fix](file2-reader-commits-o-trunc.md) buffers it again within the mount's PID namespace.

**Test.** `testTruncateByPathAfterOpen`.
