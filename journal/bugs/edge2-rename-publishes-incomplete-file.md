# edge2: a directory's rename publishes a file whose commit failed

**Found by** a model following up earlier findings.

**Symptom.** With `--write-back`, a shell wrote `staging/report` past the quota. After 25 s without a request, `staging` could replace `current`, with an empty report.

**Cause.** The mount found the files below a directory through the kernel's entries, which an idle mount prunes.

**Fix.** It keeps the names of an incomplete file when the kernel forgets it, and asks the cluster for their ancestors. So it also follows directories that other clients have moved.
Not pruning such files was rejected, because the kernel also forgets them under memory pressure.

**Limit.** A name that only another client has used for the file is unknown. Finding it would take a listing of the whole renamed tree. `TestRenameOfDirectoryFindsAnotherClientsLinkToIncompleteFile` shows it as a known bug.

**Cost.** While files are uncommitted or incomplete, a directory's rename makes one `stat` per ancestor of those outside it.

**Test.** `testRenameOfForgottenFile`.
