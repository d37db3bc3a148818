# cli1, cli6: `mv` destroyed a file where coreutils refuses

**Found by** a model testing the commands against coreutils. `mv /2025/report /2026/report /archive` kept only the second file (cli1). `mv LINK DIRECTORY`, where the link led to
the file of that name in the directory, replaced the only copy by a dangling link (cli6). Both exited with 0.

**Cause.** `mv` was a loop of plain renames.

**Fix.** It remembers the destinations that it has filled, and refuses a second source for one. It refuses a source that is the destination's file or leads to it. That includes two hard links
of one file, for which the rename did nothing and left the source.

**Cost.** One more lookup per source, and three if the destination exists.

**Test.** `cmd/blindfs/testdata/overwrite.txtar`.
