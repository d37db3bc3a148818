# round2: at the quota, growth of another file emptied a file during its rewrite

**Found by** a model testing recent fixes.

**Symptom.** With `--write-back` above the quota, a file of 100,000 bytes was opened with `O_TRUNC`, and another was created. A write of the old size got `ENOSPC`, and the file stayed empty.

**Cause.** The fix of [batch4](batch4-buffered-truncate-frees-no-quota.md) in 31829f9 committed the `O_TRUNC` alone. The write then counted as growth. That was recorded as a cost, but is worse than batch4, which loses nothing.

**Fix.** That part of 31829f9 is undone. Its fixes of batch2 and batch3 stay.

**Rejected,** by reasoning only.

- Committing a truncate only if it frees enough still gives the rewrite's quota to the other file.
- Committing only those of `ftruncate` leaves the loss to programs that rewrite with `ftruncate` and `write`.

**Cost.** batch4 is open again.

**Test.** The three cases of `TestGrowthOfOtherFileDoesNotSplitRewrite` failed before.

## A rewrite in several writes

**Found by** a model that read the fix above.

**Symptom.** Near the quota, a file of 2 MiB was rewritten in two writes, and another file grew between them. The second write got `ENOSPC`, and the file kept 1 MiB.
After a creation in between, another mount read that half.

**Cause.** The estimate counts every written block. So the first half was committed, by its own write or before the other file's change. That released the quota of the second half.

**Fix.** A batch with a truncate has a known final size. If that fits into the blocks which the servers have for the file, the batch needs no quota, and neither kind of call commits it.
The block count is fetched for each such decision, because another client can have truncated the file. A rewrite is still committed early once it outgrows the file, which releases nothing, or if the cluster itself may be full.

**Cost.**

- Near the quota, such a write takes a lookup instead of a commit, and another file's change takes one per open rewrite.
- A rewrite that shrinks a file frees its quota at `close`, `fsync` or after 5 s, and no longer at its first write. That widens batch4.
- If another client shrinks the file after the last write, and that quota is gone, `close` fails instead of the write, as in fuse6.

**Tests.** `TestRewriteInPartsKeepsItsQuota` and `TestWriteOfRewriteFailsPastCommittedSize` failed before. Three tests of rewrites above the quota had expected the commit at the write, and now call `Sync` first.
On a real mount, 16 threads made 5,294 random writes and truncates, of which a quota refused 256. None of 1,402 calls of `close` failed, and each file matched a model.
