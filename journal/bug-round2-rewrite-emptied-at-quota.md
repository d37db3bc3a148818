# round2: at the quota, growth of another file emptied a file during its rewrite

**Found by** a model testing recent fixes.

**Symptom.** With `--write-back` above the quota, a file of 100,000 bytes was opened with `O_TRUNC`, and another was created. A write of the old size got `ENOSPC`, and the file stayed empty.

**Cause.** The fix of [batch4](bug-batch4-buffered-truncate-frees-no-quota.md) in 31829f9 committed the `O_TRUNC` alone. The write then counted as growth. That was recorded as a cost, but is worse than batch4, which loses nothing.

**Fix.** That part of 31829f9 is undone. Its fixes of batch2 and batch3 stay.

**Rejected,** by reasoning only.

- Committing a truncate only if it frees enough still gives the rewrite's quota to the other file.
- Committing only those of `ftruncate` leaves the loss to programs that rewrite with `ftruncate` and `write`.

**Cost.** batch4 is open again. A rewrite that has buffered a part of its data is still committed before another file's change that may not fit, as before 31829f9.

**Test.** The three cases of `TestGrowthOfOtherFileDoesNotSplitRewrite` failed before.
