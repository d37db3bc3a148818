# trial2: a call that does not fit discards earlier buffered writes

**Found by** a model testing recent fixes.

**Symptom.** With `--write-back` and a quota of 8 MiB, a write of 2 MiB succeeded and an `ftruncate` to 100 MiB got `ENOSPC`. The file was then empty, and each later call on the descriptor failed.

**Cause.** The fix of [fuse6](fuse6-buffered-copy-does-not-fit.md) added a change that may not fit to its batch, and committed that. A batch fails as a whole.

**Fix.** Such a change never enters the buffer. It is committed together with the batch. If that is refused, the batch is committed alone and only the call fails.
On a full cluster, a batch with data goes first, because a refused commit leaves blocks on the servers until they are collected.

| Twin, each shown on a real mount | Fix |
| --- | --- |
| A sparse or dense write, and `copy_file_range` | The same. |
| A write with `O_SYNC`, when the estimate had missed another client's data | It always takes that path. |
| A refused write above 32 MiB raised the estimated size, so the next `ftruncate` counted no hole and was buffered | Only an applied or buffered change sets that size. |
| A write to another file, or its `truncate` by path, succeeded and took the space of the buffered writes | Changes that bypass the buffer are counted too. One that may not fit waits for the commits of other files. |

**Rejected, reasoned only.** Always committing the batch first is simpler. But `O_TRUNC` and one write would be two generations, and on a volume above its quota the write would then be refused.

**Cost.** A rewrite that does not fit leaves its truncate and the writes that succeeded, as on a local disk; before, the old contents stayed. While the estimate is exceeded, other files are committed early.
A refusal takes a second commit.

**Limit.** An append past the largest file size, 1 EiB, is still buffered and fails its batch.

**Tests.** `TestCallPastQuotaKeepsBufferedWrites`, whose five cases failed before, `TestRefusedWriteKeepsEarlierChanges`, `TestRefusedSynchronousWriteKeepsEarlierChanges` and `TestRewriteAtFullQuotaIsOneCommit`.
`TestWriteThatExceedsQuotaFails` and `TestChangeFailsIfItsHoleExceedsTheQuota` had required the loss. On real mounts, 6,680 random calls on three files, 535 of them refused by a quota, matched a model.
