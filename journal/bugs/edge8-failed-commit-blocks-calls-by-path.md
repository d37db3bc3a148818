# edge8: after `ENOSPC`, `truncate` and `rename` keep failing

**Found by** a model following up earlier findings.

**Symptom.** With `--write-back`, `fsync` reported a full quota. While that descriptor stayed open, nobody could truncate or rename the log, or its directory.

**Cause.** Calls by path returned the permanent error of the failed buffer, although they only had to follow its changes.

**Fix.** They wait for the commit and ignore its error: `truncate`, `rename`, `link`, hole seeks and setting the modification time. `rename` and `link` still fail
while only `close` has reported the loss. A `truncate` to 0 ends that state, as `O_TRUNC` does. There is no cost.

**Tests.** `TestReportedFailureBlocksNoCallByPath`, `testCallsByPathAfterFailedSync`, `testRewriteCompletesFile`. `TestFailedCommitFailsTheOpenFiles` expected `Link` to fail after `Sync`
had reported the error, which is this bug. It now expects that before the report.
