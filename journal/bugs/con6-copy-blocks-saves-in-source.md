# con6 (open): a WebDAV COPY of a directory blocks saves in its source

**Found by** a model testing WebDAV.

**Symptom.** A `PUT` through another server waited 95 s for a `COPY` of 4,000 files.

**Cause.** `listExclusiveScopes` locks the source tree exclusively, and `copyTree` copies one file at a time.

**Test.** `TestCopyOfDirectoryDoesNotBlockSaveInItsSource` is expected to fail.
