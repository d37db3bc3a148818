# node3: a reader saw a buffered append at an offset that it did not keep

**Found by** a model testing the mount. The second release has it too.

**Symptom.** On a mount with `--write-back`, `tail -f` of a shared log printed a local record twice, and omitted another client's. The stored file was correct.

**Cause.** A read shows buffered appends at the current end of the file. Another client's append before their commit moves them.

**Fix.** A `read` or `copy_file_range` that reaches the last committed block first commits the batch, if that has an append whose offset no truncate has fixed. The file's writes wait until that read has its data, [for at most 2 s](recheck2-reader-commits-truncate.md).
By reasoning, a copy of a busy log with a small buffer would otherwise never end. With a writer on each of two mounts, the output of `tail -f` differed from the file in 3 of 3 runs, and now in 0 of 3.

**Cost.**

- Such a read ends the batch's generation, as `SEEK_HOLE` does. Another client's record can then land inside one that takes two `write` calls, as on a default mount.
- A program that reads each of its appends pays a commit for each.
- Beside `tail -f`, a writer made 12,700-15,600 appends in 2 s, against 14,600-19,400 before and 530-760 on a default mount. These are three runs each, at a load average above 50 on 32 cores.

| Rejected | Why |
| --- | --- |
| Commit untraced appends too (built) | One of 256 bytes or more can look like the first part of its call, and the next is then [conditional](../split-writes.md) unless it joins the same batch. Beside `tail -f` and another client, 20 of 41,174 writes got `EINTR`, against 0 of 61,134 before and 1 of 71,886 now. A shorter run of the earlier code had one too. C's stdio drops such a record. |
| Commit for `stat` and `SEEK_END` too | Loggers that check the size after each record would lose write-back, and `ls -l` would end batches. |
| Commit for a page fault too | Each such fault would hold its page locks for a commit, which can wait for other mounts' evictions. |
| Hide the appends until their commit | Programs on the same mount would not see every change at once. |
| Let the read wait for the commit | A program that reads its own append would wait 5 s each time. |
| Hold the queue's lease from that read until the commit | Every other writer of the log would wait up to 5 s per batch, and a failover would still move the append. |

**Still open.** By the first three rows, an append can still move after a size, a mapping or `sendfile` has shown it, or while the file has had such an untraced append since it was opened for writing.

**Tests.** `TestReaderFollowsBufferedAppend`, whose case `Seek` is expected to fail, and `TestReadCommitsOnlyAppendsThatCanMove`.
