# con6: a WebDAV COPY of a directory blocked saves in its source

**Found by** a model testing WebDAV.

**Symptom.** A `PUT` through another server waited 95 s for a `COPY` of 4,000 files.

**Cause.** `listExclusiveScopes` locks the source tree exclusively, and `copyTree` copies one file at a time.

**Fix.** The `COPY` lists the tree, pins its files 64 at a time, and makes its lock on the source shared before it transfers them (`frontend/dav/copy.go`). The copy is still of one instant, as
[conn3](conn3-webdav-copy-ignores-source.md) requires. Letting a `PUT` pass without the pins would have copied a later save and missed an earlier one.

**Cost.** Up to 8,192 pins. Saves still wait for the listing, at one request per directory, and in a larger tree for the transfer of the excess.

**Test.** `TestCopyOfDirectoryDoesNotBlockSaveInItsSource` failed before. It now also checks that the copy has none of the later changes.
