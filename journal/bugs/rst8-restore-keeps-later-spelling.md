# rst8: a restore keeps the later spelling of a name

**Found by** a model testing the tools of operators.

**Symptom.** In a volume that ignores case, `snapshot restore` exited with 0, and `snapshot diff` still printed `D /Report.doc`.

**Cause.** An inode with equal contents was kept without a comparison of its stored name.

**Fix.** The entry of a kept file or directory is renamed to the spelling of the source.

**Test.** `TestRestoreBringsBackSpelling`.
