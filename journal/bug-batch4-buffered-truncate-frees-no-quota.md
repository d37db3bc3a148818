# batch4: ENOSPC after an ftruncate has freed the space

**Found by** a model testing recent fixes.

**Symptom.** With `--write-back` and a quota of 8 MiB, an open file of 7 MiB was truncated to 0. A write of 4 MiB to another file got `ENOSPC`.

**Cause.** A change that may not fit committed only those batches of other files that need space. The truncate stayed buffered.

**Fix.** If the estimate of the quota is exceeded, and the change creates a file or takes one past its committed block count, the other files' truncates are committed first too.

**Rejected.**

- A retry after the refusal would be more exact. But a repeated append gives a modified server the rest of its size (known13). Reasoned only.
- Committing truncates whenever space is low would separate the `O_TRUNC` of each of two concurrent rewrites from its write, which is then refused above the quota. Reasoned only.
- My first version waited for every commit of another file, and so for a refused write's delay of 1 s.

**Cost.** While one file grows near the quota, another's `O_TRUNC` can be committed alone, as on a default mount. Other clients then see that file empty, and its next write can get `ENOSPC`.
The decision takes one lookup of the size, only if another file has a buffered truncate and no buffered data.

**Tests.** `TestBufferedTruncateFreesQuota`, whose three cases failed before, `TestInterleavedRewritesSucceedAboveQuota` and `TestWriteDoesNotWaitForRefusedWriteOfOtherFile`.
