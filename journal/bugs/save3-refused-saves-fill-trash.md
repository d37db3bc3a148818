# save3: each refused save added a trash version

**Found by** a model reading the fix of [win8](win8-put-in-place-bypasses-trash.md). No release has this bug.

**Symptom.** At a full quota, each conditional or locked WebDAV `PUT` got 507 and added a version of the unchanged file. A file keeps 1,024, so a client that retried erased its real ones.
An `If-Match` that fails at the start adds none.

**Cause.** The version enters the trash before the commit, so that a crash loses nothing, and a writer may not erase it afterwards.

**Fix.** The client remembers the version of a failed save. While that is in the trash and has the current generation, it covers a crash. So the next save pins, commits, and adds its record only after a success (`OverwriteInPlace`).

**Rejected**, by reading.
- Reusing that version for the successful save. It would expire early, and be listed before older ones.
- Letting the shard replace a version of the same generation. Of two concurrent saves, one would lose the version that it is about to move.

**Remaining.** One spare version for each generation and server process. A save that loses a race to a mount's write leaves the contents before that write.
An SMB overwrite is a truncate, which succeeds, so each retry at a full quota keeps the part that the last one wrote.

**Tests.** `TestRefusedSavesLeaveOneVersion` failed before. `TestRepeatedRefusalOfSaveKeepsNoPinAndReplacesPurgedVersion` is new.
