# user8: a WebDAV `PUT` got 412 without a false condition

Found by a model testing the clients and connectors.

**Symptom.** `If-Match: *` failed in 35 of 40 requests while a mount appended. A `PUT` without a condition failed if its hard-linked file was renamed during the upload, a regression from known32.

**Cause.** The write in place was conditional on the generation whenever the request had a conditional header, and treated a missing file as a failed condition.

**Fix.** If no condition has observed a generation, the write requires only that the file exists. For a missing file the server evaluates the conditions again, and creates it if they hold.

**Alternatives, not built.** `WriteFile` would create a file that was removed after `If-Match: *` was evaluated.

**Cost and limits.** A condition that depends on the generation and holds for many, such as `If-None-Match` with an ETag, got 412 after 8 conflicts in a row. It now gets 503, for `DELETE` and `MOVE` too, which tells the client to repeat it.

**Test.** `TestTrueConditionNeverGets412`, `TestPutIfMatchAnySucceedsDuringAppends`, `TestInPlacePutToRenamedFileEvaluatesItsConditions`.
