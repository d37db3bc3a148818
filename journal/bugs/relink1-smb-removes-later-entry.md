# relink1: delete-on-close removed a later entry of the same file

**Found by** a model testing SMB on real processes. The last release has it too.

**Symptom.** After a mount's `mv a old; ln old a`, the close of a handle of `a` removed the new `a` and kept `old`. After `rm a` and `trash restore`, it removed the restored file. The handle's rename moved the wrong entry too.

**Cause.** The handle took its entry for its own while that named its inode, and read the [name history](win7-delete-on-close-after-rename.md) only after a miss.

**Fix.** A removal or rename requires the change index at which the handle last confirmed its entry. After any other change of the inode, the handle reads the history (`confirmLink`).

**Cost.** If the file's attributes or names have changed since the open, its first rename or removal takes one refused commit and about four lookups more. A handle that has missed over 16 changes of other hard links is refused even if its own is intact (relink2, found by a model that tested this fix). That stays, because the history cannot tell that case from a relink.

**Limit.** Continuous changes of attributes would starve such a call. So its fourth attempt requires only the inode, directly after a check of the history. Both steps of the relink would have to fall into that round trip.
`TestDeleteOnCloseSparesLaterLinkAfterAttributeChanges` shows that for a deletion, and is expected to fail. A relink before the third attempt is detected.

**Tests.** `TestRenameMovesOwnEntryAndNotLaterLinkAtItsOldName` and `TestDeleteOnCloseSparesRestoredFile` failed before. `TestContinuousAttributeChangesStarveNoRenameOrDeletion` and three cases of `TestDeleteOnCloseFollowsItsOwnHardLink` are new.
