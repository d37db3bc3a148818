# edge3: `copy_file_range` ignores `O_SYNC`

**Found by** a model following up earlier findings.

**Symptom.** With `--write-back`, a copy into a descriptor with `O_SYNC` returned, the mount was killed, and the file was empty.

**Cause.** Unlike WRITE, the request has no open flags.

**Fix.** The handle keeps the flag, and the copy commits. `sendfile` and `splice` arrive as WRITE, and `fallocate` and mapped pages are never buffered.

**Cost.** One commit per such call.

**Test.** `testCopyIntoSynchronousDescriptor`.
