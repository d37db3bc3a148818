# wb3: `put -r` swallows the report of writes that were lost with `EACCES`

**Found by** a model that read the code of `put`.

**Symptom.** A member became a reader while its `--write-back` mount had a file open, so the commit failed. `put -r` copied the empty file and
exited with 0, and a later `fsync` succeeded.

**Cause.** `put` calls `fsync` on a source, which takes the only report of a loss. It took `EACCES` for a file system that needs a writable descriptor.
`EPERM`, `EROFS` and `EINVAL` had the same fault.

**Fix.** After such an error it calls `fsync` again. A refusal repeats, and a descriptor gets the report of a loss once. If a mount repeats the
report because the writer still has the file open, `put` has not taken it.

**Test.** `TestSyncSourceTellsLostWritesFromRefusal`.
