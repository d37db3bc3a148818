# recheck2: a local reader committed a rewrite's truncate without its write

**Found by** a model testing the fix of [node3](node3-buffered-append-moves.md), which caused it. No release has it.

**Symptom.** With `--write-back` and `tail -f` on the same mount, a writer appended, truncated the file to 0 bytes, and wrote 50 ms later. Another mount read an empty file in 13 to 18 of 100 rewrites.

**Cause.** The read decided to commit from the batch before its round trip, and then committed whatever was pending.

**Fix.** It decides again under the lock that takes the batch. If the batch must now stay buffered, the read starts again.

**A second effect of that fix.** The file's writes wait for such a read, so they waited for the whole of an outage although the buffer had room. A read now delays them for at most 2 s. No result depends on that wait.

**Cost.** By reasoning, a copy of a busy log can fall behind it while each commit takes over 2 s.

**Tests.** `TestReadKeepsConcurrentRewriteBuffered` and `TestStalledReadDelaysAppendOnlyUntilTimeout`.
