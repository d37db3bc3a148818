# big7: a `write` of over 256 MiB returned a short count

**Found by** a model testing large files.

**Symptom.** One `write` of 300 MiB stored 256 MiB. ext4 stores all, so programs that call it once saved a cut file.

**Cause.** The mount ended each call at the size that it can commit atomically.

**Fix.** Each request past that size is now applied by itself.

An append at first kept the short count, because another client's append could separate its parts. The mount now reads the file's generation before the first part, and commits each later one
only if no other client has changed the file since. The same holds for an append whose buffers it cannot read at once, whose later parts had no such condition.

Beside another client's change, such an append still returned the count of a contiguous prefix, until [it was joined whole](known12-torn-append.md).

**Cost.** The rest of such a call takes one commit per request, and an append one more lookup.

**Tests.** `TestOversizedOverwriteIsWhole`, and `TestOversizedAppendIsWhole`, which replaces one that required the short count.
