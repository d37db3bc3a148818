# rst1: a restore in place fails at a quota that its result fits

**Found by** a model testing the tools of operators.

**Symptom.** With 80 overwritten files in a volume at 80% of its quota, `snapshot restore` and `backup extract` exited with 8 three times in a row.

**Cause.** Each replaced file counts until its grace period ends, and the first `ENOSPC` ended the run.

**Fix.** A copy that does not fit is repeated alone, at once and after 12 and 57 s. If it still fails, the pass replaces only files that shrink, and is repeated if it has replaced one.

**Cost.** A restore to an existing name that cannot fit fails after a minute and a walk of the tree, not at once.

**Test.** `TestRestoreInPlaceNeedsQuotaForOneMoreFile`.
