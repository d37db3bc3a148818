# user3: a WebDAV `PUT` reverted extended attributes

Found by a model testing the clients and connectors.

**Symptom.** A mount set one `user.*` attribute and removed another during an upload. Both old values returned.

**Cause.** The server read the attributes before the body. The link noticed the change, but took only the mode and owner again.

**Fix.** `linkUpload` reads the replaced file's attributes before each attempt to link, after the lookup on which that link is conditional.

**Alternatives, not built.** Reading them at the end of the body leaves a window of several round trips.

**Cost and limits.** A `PUT` of an existing file has one more read.

**Second fix.** The link became unconditional after three conflicts that changed nothing inherited, so that a distant client could not starve. It then reverted a `chmod` within that last attempt. Now it keeps its condition, reserves the entry and the inode after repeated conflicts, and fails with `ErrUnavailable` at the client's timeout.

**Test.** `TestPutKeepsAttributeChangesDuringUpload`, `TestPutRevertsNoConcurrentAttributeChange`, `TestPutKeepsModeThatChangesAfterRepeatedConflicts`, `TestDistantPutSucceedsWhileNearClientKeepsChangingTheFile`.
