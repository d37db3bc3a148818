# bak6: `backup extract` and `merge` hang on a full `$TMPDIR`

**Found by** a model testing backups.

**Symptom and cause.** Pebble repeats a failed flush for ever, and the next write stalls where no context or error reaches it.

**Fix.** The index turns Pebble's stalls off, and bounds its memory by waiting for a flush after every 8 MiB. That wait ends at the first background error.

**Test.** `TestIndexFailsWhenItsDirectoryIsFull`.
