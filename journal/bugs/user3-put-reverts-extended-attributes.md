# user3: a WebDAV `PUT` reverted extended attributes

Found by a model testing the clients and connectors.

**Symptom.** A mount set one `user.*` attribute and removed another during an upload. Both old values returned.

**Cause.** The server read the attributes before the body. The link noticed the change, but took only the mode and owner again.

**Fix.** `linkUpload` reads the replaced file's attributes before each attempt to link, after the lookup on which that link is conditional.

**Alternatives, not built.** Reading them at the end of the body leaves a window of several round trips.

**Cost and limits.** A `PUT` of an existing file has one more read. It retries for as long as the attributes keep changing. As for the mode, the link is unconditional after three conflicts in a row that changed nothing inherited, and can miss a change within that last attempt.

**Test.** `TestPutKeepsAttributeChangesDuringUpload`, `TestPutRevertsNoConcurrentAttributeChange`.
