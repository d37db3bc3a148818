# chaos4: extended chaos skipped a third of its SMB renames and deletes

**Found by** a model reviewing c8066d08.

**Cause.** The history identifies the file of an SMB handle by its contents, and a third of the extended load's payloads repeat one byte. That commit skipped such files.

**Fix.** Entries get unique payloads, and no call is skipped. Files and registers keep the repeated bytes.

A client also published through one temporary name per group. A rename with an unknown outcome could thus have published the next call's contents, which the checker would reject.
No run has shown that. The name is now derived from the payload.

**Test.** `TestPublishedEntriesHaveUniqueContentsAndTemporaryNames`.
