# edge5: a rerun of `put -r` skipped a file that was changed through a mapping

**Found by** a model following up earlier findings: a store, `put -r`, a second store into the same page, and another `put -r` left the first version.

**Cause.** The record compares change times. The kernel sets them at the fault of a store into a clean page, and the page was still dirty.

**Fix.** Before a copy that will be recorded, `put` syncs the source, which write-protects its pages. `sync_file_range` would be cheaper, but need not reach the file below an overlay.

**Cost.** One `fsync` per copied file. tmpfs has no write-back and keeps its pages writable, so a copy from there is never recorded, and a rerun repeats it.

**Tests.** `TestRerunCopiesSecondStoreIntoMapping`, `TestFileInMemoryHasNoReliableVersion`.
