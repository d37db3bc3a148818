# recheck1: a read omitted the mount's own buffered appends

**Found by** a model testing the fix of node3, which caused it. With `--write-back` and `--allow-untraced`, a read after ten appends of 300 bytes returned nothing.
So `cp log log.1 && truncate -s 0 log` lost every record. No release has it.

**Cause.** For appends that may be parts of a larger call, the read skipped the commit, but still went on to read only the committed bytes. Its test discarded the data.

**Fix.** Such a read returns its first result, which has the buffered changes.

**Test.** `TestReadDoesNotSeparatePartsOfAppend` now checks the data, and failed before.
