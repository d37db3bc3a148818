# batch1: concurrent synchronous writes share no commit (cost, kept)

**Found by** a model testing recent fixes.

**Symptom.** With `--write-back`, 32 threads that overwrite separate blocks of one `O_DSYNC` file make 320 to 512 writes/s, about as many as one thread.
They made 1,667 to 2,498 before the fix of [trial2](trial2-refused-call-discards-buffer.md), and make 4,854 or more on a default mount. The machine had 32 shared cores.

**Cause.** So that a refused write fails alone, each synchronous write holds its file's buffer exclusively during its commit.

**Not changed.** No promise is broken, and neither alternative is simple. Both are reasoned only.

- Committing directly when nothing is buffered lets a later buffered change overlap that commit. A read or `stat` applies buffered changes on the assumption that no commit of its mount is in progress.
- Committing the waiting writes together, and singly after a refusal, repeats refused appends, which [discloses their sizes](batch4-buffered-truncate-frees-no-quota.md).

**Test.** None, because tests assert no speed.
