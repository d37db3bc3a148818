# probe1: a damaged file replaced an intact one

**Found by** a model testing the fix of [redo2](redo2-descriptor-writes-after-lost-commits.md#a-rename-after-close).

**Symptom.** A mount created, wrote and closed `doc.tmp`. `force-rejoin` lost those commits and kept the name. The rename to `doc` then succeeded and deleted
the intact `doc`, for 28 of 90 files. `blindfs mv` did the same.

**Cause.** The only check of a rename compared the source with the client's own commits. It took the empty history of absent contents for a shard that was never
recovered, and no client records a creation.

**Fix.** The leader, which already reads the source's history, marks the source as damaged if it has no contents or lacks the version of its inode. The shard refuses a
rename, exchange or replacing link that would give such a source the name of another inode (`checkReplacement` in `internal/server/meta/namespace/min_contents.go`).
That needs feature level 2, and nothing from the client. A move to an unused name, and the replacement of a damaged file, work as before.

| Rejected | Why |
| --- | --- |
| The state machine compares the history with the inode | A concurrent write and link raise the inode's version above the history that was read. In a test, that refused the rename of an intact file. |
| Clients record their creations (not built) | It protects only the writer, which could then not set the file aside. |

**Cost.** No further read. To replace one damaged file with another, the target must first be removed.

**What remains.** A source that has lost only the writes since its last link or rename looks intact, which is redo2. A mount's spare file needed [a fix of its own](pass3-spare-file-replaces-target.md). A program that
moves the target away first, or renames a directory, is not protected.

**Exchanges.** The first fix checked only an exchange's source. `RENAME_EXCHANGE` is symmetric, so a program may pass `doc` first, and then unlinks `doc.tmp`, which by then
is the intact file. On real processes that lost 6 of 30 files. Both files are checked now, so a damaged file is replaced by a plain rename, not by an exchange.

**Tests.** `TestDamagedFileReplacesNoOtherFile` failed before. `TestRenameBesideWriteAndLinkReportsNoDamage` fails with the first rejected design.
On real processes, 31 of 90 renames by the mount and 19 of 90 by `blindfs mv` are now refused, and no target is lost.
