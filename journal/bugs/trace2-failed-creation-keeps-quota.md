# trace2: a failed small upload keeps its quota while its client runs

**Found by** a model testing the core.

**Symptom.** After 60 `WriteFile` calls of 512 KiB, with short deadlines or beside renames of their directory, an emptied volume still used 4.5 or 16.6 MiB. A write that fitted its quota got `ENOSPC`.

**Cause.** A new file's contents are committed before its inode. Only a refusal of the name, or the end of the session, reclaimed them. A failed condition and an ended context did not.

**Fix.** The client discards them in the background (`internal/client/namespace/discard.go`). It waits until its abandoned operations are aborted, and then sends a creation of that file ID with itself as
the parent. If the inode exists, the shard changes nothing. Otherwise it refuses the name and queues the contents, and checks again for an inode after the grace period. So the shard decides whether
the link applied, and every release does that already. The same follows a spare file's commit of unknown outcome, and a commit that restarted under a new session.

**Rejected.** An unnamed inode that is closed at once, as for spare files, would exist for 10 s even if the commit never applied, or after the file was removed. Queueing the contents
at a failed condition needs a feature level, and misses the deadlines.

**Measured** on real processes: 0 B after both triggers.

**Cost.** One more request per such failure. It waits while any shard has an unanswered abort.

**Tests.** `TestCanceledCreationLeavesNoUnnamedContents`, `TestCreationWithFailedConditionLeavesNoContents` and `TestCreationWithPendingLinkLeavesNoUnnamedContents`.
