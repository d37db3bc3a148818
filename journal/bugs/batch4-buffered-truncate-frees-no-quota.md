# batch4: ENOSPC after an ftruncate has freed the space

**Found by** a model testing recent fixes.

**Symptom.** With `--write-back` and a quota of 8 MiB, an open file of 7 MiB was truncated to 0. A write of 4 MiB to another file got `ENOSPC`.

**Cause.** A change that may not fit committed only those batches of other files that need space. The truncate stayed buffered.

**Open.** If the estimate of the quota was exceeded, and the change created a file or took one past its committed block count, 31829f9 committed the other files' truncates first too.
That caused the loss [round2](round2-rewrite-emptied-at-quota.md), and was undone.

**Rejected.**

- A retry after the refusal would be more exact. But a repeated append gives a modified server the rest of its size (known13). Reasoned only.
- Committing truncates whenever space is low would separate the `O_TRUNC` of each of two concurrent rewrites from its write, which is then refused above the quota. Reasoned only.
- My first version waited for every commit of another file, and so for a refused write's delay of 1 s.

**Test.** The three cases of `TestBufferedTruncateFreesQuota` are expected to fail.
