# rst2: one lost block ends every restore of its tree

**Found by** a model testing the tools of operators.

**Symptom.** With 2 damaged files among 52, five runs exited with 7 and restored none. `snapshot diff` stopped at such a file too.

**Cause.** Only damage that the metadata showed was skipped. A failed read canceled the walk, at the same entry each time.

**Fix.** Every read of a source marks its damage, and one place skips the file and reports it at the end. The other names of a skipped file are not linked to its partial copy. A comparison takes a damaged file for different.

**Test.** `TestRestoreReportsLostBlocksAndRestoresTheRest`.
