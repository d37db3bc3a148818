# The offset after an append omits other clients' appends (known39-offset, open)

**Found by** the project's own list of limits, and shown by a model that tested those: `tell` gave 11 where the record ended at 24.

**Why no fix exists.** The kernel takes an append's offset from its own size before it sends the `WRITE`, and then sets the position to that offset plus the reply's count
([kernel-inode.md](../kernel-inode.md#what-remains)). Let two mounts both have the true size, and start an append at once. Both offsets are fixed and equal before either daemon learns of its call,
and only one record can be there. The other call can only return a wrong position or fail, and failing is what `O_APPEND` must never do on a shared log.

**Not built.** Appends that do not overlap could be exact, if each commit first raised the size on every mount that has the file open for appending. That is a round trip to each of a
log's 2,000 writers per commit, and a program could still not tell whether its position is right.

[The padding of known5](known5-false-end-of-file.md) does not apply: it needs only a size that is large enough, and an offset needs the exact one.

**Test.** `TestKernelStateFollowsOtherMounts/OffsetAfterAppend`, marked as a known bug.
