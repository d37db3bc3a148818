# fuse4: a load gets `SIGBUS` beside truncates

**Found by** a model testing the mount.

**Symptom.** Two mounts truncated and appended to the tail of a file. A mapping of bytes that always existed got `SIGBUS`, and all writers stalled for 6 to 15 s.

**Cause.** A short `READ` first lowers the kernel's size, so that no zeros are taken for data. The kernel drops every size until a local truncate has finished, and that truncate waits for the
page that the `READ` has locked. Only the limit of 100 probes ended this deadlock, with an error and after 2.7 s under a lease. By reading, a raise that waits for the page has the same effect.

**Fix.** For a mapping, the mount gives up after 10 attempts and replies with the data. Zeros past the end are what a mapping shows in its last page anyway. It evicts those pages as soon as the reply has unlocked them.

**Limit.** Until that eviction, a load from a page past the end gave zeros instead of `SIGBUS`. [Such a page is now refused](../mapping-rules.md#rule-4).
The `READ` of a `sendfile` still fails with `EIO` after 100 probes, because its zeros would be returned as data.

**Cost.** None. The slowest iteration of the reproduction script fell to 0.5 s.

**Test.** `testLoadsBesideTruncates`, after which the mount's log must show no failed request.

## fuse4-stall (open)

With stores, `stat` and `SEEK_END` added to that workload, the file stalled for 7 s about once in 30 s.

**Cause.** The kernel suspends writeback during a truncate. If a page is dirty then, another client's change waits for its eviction, the eviction for the truncate, and the truncate for that change, until the lease runs out.
So the mount drops the pages first and holds `READ`s back for 250 ms. But it did so at a request that precedes the inode's lock. A holder of that lock could wait for one of those `READ`s until the hold ended.

**Partial fix.** For a traced `ftruncate` or `truncate`, the mount claims a capability attribute, and drops the pages when the kernel removes it, under the lock. That costs an `ftruncate` of a file with cached pages two more local requests.
`TestTruncatesOfMappedFileDoNotStall` stalled on 4 of 4 files before, and on none after.

**What remains.** An untraced truncate cannot be told from a write or `chown` there, and still stalled for 7 s. By reading, so can `O_TRUNC`, and a caller that gets no CPU for 250 ms. The test therefore stays marked, and has an untraced case.
A file whose first page fault comes while its `ftruncate` waits for the inode's lock also has a dirty page at the `SETATTR`, as a log of the requests showed.

`TestTruncateDropsPagesUnderInodeLock` is not marked, and checks the partial fix without a time limit: a page that is dirtied while an `ftruncate` waits for the lock must be gone afterwards. It failed 3 of 3 runs with that fix disabled.
