# con10: a conditional `PUT` overwrote a file that a mount had renamed

**Found by** a model testing the released programs. The renamed file was read intact, and then got the body. No trash entry had its bytes.

**Cause.** The path was checked before the upload, and again only after a freeze, which a plain rename does not make.

**Fix.** A conditional write by path checks its path again between the upload and the commit, and the trash has the old contents ([win8](win8-put-in-place-bypasses-trash.md)).

A rename can still overtake the commit itself, which another shard applies. Closing that needs a freeze in every rename, which would cost each rename two more commits, or a lock on the entry that outlasts a crash of its holder.

**Cost.** One more lookup for each conditional write.

**Test.** `TestConditionalWriteSparesFileRenamedDuringUpload`. The script failed before the fix; this test was not run without it. `TestConditionalWriteSparesFileRenamedDuringCommit` shows the rest.
