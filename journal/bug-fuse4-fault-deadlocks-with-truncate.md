# fuse4: a load gets `SIGBUS` beside truncates

**Found by** a model testing the mount.

**Symptom.** Two mounts truncated and appended to the tail of a file. A mapping of bytes that always existed got `SIGBUS`, and all writers stalled for 6 to 15 s.

**Cause.** A short `READ` first lowers the kernel's size, so that no zeros are taken for data. The kernel drops every size until a local truncate has finished, and that truncate waits for the
page that the `READ` has locked. Only the limit of 100 probes ended this deadlock, with an error and after 2.7 s under a lease. By reading, a raise that waits for the page has the same effect.

**Fix.** For a mapping, the mount gives up after 10 attempts and replies with the data. Zeros past the end are what a mapping shows in its last page anyway. It evicts those pages as soon as the reply has unlocked them.

**Limit.** Until that eviction, a load from a page past the end gives zeros instead of `SIGBUS`, and a concurrent `sendfile` can copy them, as in [strict3](bug-strict3-known40-sendfile.md).
The `READ` of a `sendfile` still fails with `EIO` after 100 probes, because its zeros would be returned as data.

**Cost.** None. The slowest iteration of the tester's script fell to 0.5 s.

**Test.** `testLoadsBesideTruncates`, after which the mount's log must show no failed request.

## fuse4-stall (open)

With stores, `stat` and `SEEK_END` added to that workload, the file stalls for 7 s about once in 30 s, before and after these fixes. In two goroutine dumps another client's change had recalled the lease, and a local
truncate waited behind that change while it held `READ`s back. The eviction waited for a page until the lease ran out. My guess is that this page is dirty, or belongs to a read-ahead whose `READ` has not arrived.
One stall of 2.7 s suggests that a `stat` which lowers the size can likewise hold back the `READ` that a truncate waits for. No fix was kept. `TestTruncatesOfMappedFileDoNotStall` shows it.
