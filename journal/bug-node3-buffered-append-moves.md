# node3: a reader saw a buffered append at an offset that it did not keep

**Found by** a model testing the mount. The second release has it too.

**Symptom.** On a mount with `--write-back`, `tail -f` of a shared log printed a local record twice, and omitted another client's. The stored file was correct.

**Cause.** A read shows buffered appends at the current end of the file. Another client's append before their commit moves them.

**Open.** Each option gives up a documented property. None was built.

| Option | Consequence |
| --- | --- |
| Commit the batch before such a read, or at the recall of a read lease | A reader would split the batch's one generation, so another client's record could land inside one that takes two `write` calls. |
| Hide the appends until their commit | Programs on the same mount would not see every change at once. |
| Let the read wait for the commit | A program that reads its own append would wait 5 s each time. |
| Hold the queue's lease from that read until the commit | Every other writer of the log would wait up to 5 s per batch, and a failover would still move the append. |

**Test.** `TestReaderFollowsBufferedAppend` is expected to fail.
