# big7: a `write` of over 256 MiB returned a short count

**Found by** a model testing large files.

**Symptom.** One `write` of 300 MiB stored 256 MiB. ext4 stores all, so programs that call it once saved a cut file.

**Cause.** The mount ended each call at the size that it can commit atomically.

**Fix.** Each request past that size is now applied by itself.

An append at first kept the short count, because another client's append could separate its parts. The mount now reads the file's generation before the first part, and commits each later one
only if no other client has changed the file since. The same holds for an append whose buffers it cannot read at once, whose later parts had no such condition.

**Remains.** Beside another client's change, the call returns the count of a contiguous prefix, as in [known12](known11-untraced-callers.md). One commit would need the whole call, up to 2 GiB, in memory.
Refusing it whole would fail the programs that continue after a short count.

**Cost.** The rest of such a call takes one commit per request, and an append one more lookup.

**Tests.** `TestOversizedOverwriteIsWhole`, `TestOversizedAppendEndsAtForeignAppend`, and `TestOversizedAppendIsWhole`, which replaces one that required the short count.
