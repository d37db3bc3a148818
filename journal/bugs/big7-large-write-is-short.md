# big7: a `write` of over 256 MiB returned a short count

**Found by** a model testing large files.

**Symptom.** One `write` of 300 MiB stored 256 MiB. ext4 stores all, so programs that call it once saved a cut file.

**Cause.** The mount ended each call at the size that it can commit atomically.

**Fix.** Each request past that size is now applied by itself. An append still returns the short count, because another client's append could separate its parts.

**Cost.** The rest of such a call takes one commit per request.

**Test.** `TestOversizedOverwriteIsWhole`.
