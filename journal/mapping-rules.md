# Mappings fail instead of merging

## Problem

A writeback merged its stores with whatever other clients had written, and four known issues were gaps in that merge. Each fix had added a guard.

## Rules

1. A writeback commits only if no other client has [changed the file](foreign-change.md) since its pages were read.
2. After such a change, a writable shared mapping gets no page that reaches past the kernel's size.
3. A failed writeback poisons the file, as does the loss of its pages to another mount. That loss also fences the process, like a lost `flock`.
4. No mapping gets a page past the end of the file. While the file is open with `O_RDWR`, nothing caches a page that a recorded reply to `SETATTR` can remove.

The first three replace the raise of the size at reads, the repeated raise after `SETATTR`, the exposed size, and the merge's comparison with other writers. The ownership of
pages now lasts for one read lease and uses its eviction, which deleted a second one. The baselines and the refusal of ambiguous zeros stay: by reading, one client needs both.

| Option (reasoned) | Verdict |
| --- | --- |
| `SIGBUS` for every fault after any foreign change, until an `open` or a lock | It deletes the same guards. But it ends shared memory across mounts, which was released, and kills read-only mappings of `O_RDWR` descriptors, as SQLite's and LMDB's are. While the kernel has the size, an `open` would change nothing, so rule 2 refuses only the rest. |
| Refuse only at the writeback | A late reply to `SETATTR` discards a dirty page without one. |
| Poison a node for ever, and give lookups a new one | Own writes through the new node would not evict the pages of read-only mappings of the old one. The poison ends with the old handles instead. |
| Fence by the ownership lock itself | Readers hold it too, so a laptop's sleep would stop them. |

## Failures

- `mlock` repeats a failed `READ` without limit, so one test spun for 200 s. A refusal under rule 2 now corrects the size in the background. On a poisoned file it still spins.
- The first chaos run had one `fsync` with `EIO`. The inferred cause: a write fault dirtied a page, it was evicted before the store, and the refusal of that empty writeback poisoned the file.
  Such a writeback is now accepted. `DirtyPageWithoutStore` failed 1 of 3 runs without that, and 0 of 5 with it.
- Rule 2 was taken to close page1, but it refuses by handle, and all mappings share the pages. A read-only mapping cached a page past the size, a writable one stored into it,
  and a stalled `chmod` removed it. `msync` succeeded in 3 of 3 runs. Rule 4 closes that.

One client that stored into a header beside its own appends and `fstat` calls had 0 of 1,630 `msync` calls refused in 25 s, and 0 of 1,661 before.

## Rule 4

A page that only reaches past the size survives a lower one, so its writeback can fail. A page that lies wholly past it is removed without a request. Its `READ` is the last chance to refuse.

| Option for page1 (reasoned, except the last) | Verdict |
| --- | --- |
| Refuse every such `READ` at once | The mount learns that a reply was applied only from a later request. So a `chmod` that ended long ago would give read-only mappings `SIGBUS`. |
| Serve it, and fail the next `msync` | The same false failures, and the stores into other pages are discarded too. |
| Make the `stat` that raises the size wait for the inode's lock | That was the deleted guard. Its caller can hold the lock (vfs3). |
| **The `READ` waits until a probe has got the inode's lock** | After a finished `chmod`, the load and a store both succeed, where the store got `EIO`. The stalled thread needs the page that the `READ` has locked, so the `READ` fails once the size has fallen, or after 1 s. |

A truncate now holds `READ`s back until its reply is recorded, and not only until its commit. That gap was found by reading, and has no test.

**fuse4.** A `READ` that could not lower the kernel's size replied with zeros, because an error had given `SIGBUS` for bytes that exist. Only its pages past the end need the error: a read-ahead with
such a page now fails with `EAGAIN`, the kernel asks for the faulting page alone, and that fails only if it has no byte of the file. With the thread of `ftruncate` stalled after its reply, the load gave zero in
3 of 3 runs before, and `SIGBUS` in 3 of 3 after. The first version of that test passed without the fix: it stalled the thread at the capability query, before the `SETATTR`.

## Attempts at the kernel's limits

Three alternating runs on 32 cores, at a load average of 43 to 90.

**known5, ring3.** One mount pushed the size with `NOTIFY_STORE` while it had a log open for reading. Four others appended.

| Push | False ends of file in 50 | Appends/s |
| --- | --- | --- |
| None | 50, 50, 50 | 815, 432, 965 |
| Every 10 ms | 49, 48, 48 | 973, 649, 778 |
| After each recall of a lease | 50, 50, 50 | 353, 428, 330 |
| One byte too many, before the lease's release | 0, 0, 0 | 332, 436, 255 |

Only a push that the appender waits for is early enough. One reader then cuts the median rate to 41%, and since the recall precedes the commit, the size
is a guess, with the [regressions of padding](bugs/known5-false-end-of-file.md). No push helps a stopped mount. None was kept.

**mnt9.** `default_permissions` is now always on, and `..` follows a move. It also deleted `ACCESS` and one fetch of the parent.

| Milliseconds | Before | After |
| --- | --- | --- |
| `stat` at depth 5, leases off | 7.0, 4.2, 5.1 | 7.5, 5.4, 5.7 |
| The same, leases on | 0.2, 1.9, 2.2 | 0.5, 1.8, 2.1 |
| Create a file, leases off | 13.7, 10.7, 12.1 | 15.2, 13.7, 15.7 |
| The same, leases on | 12.4, 8.2, 8.1 | 13.9, 7.8, 8.6 |

## Verdicts

Kind 1 is fixed or refused, 2 is the same on ext4, and 3 is beyond any fix. They are model-labelled. "Stopped" means that the call returned within 0.2 ms under `SIGSTOP` of the mount, on Linux 7.3.

| ID | Kind | Evidence | Test |
| --- | --- | --- | --- |
| node1 | 1 | Rule 1 | `TestStoreBeforeOverwrite` |
| page1 | 1 | Rules 2 and 4 | `TestStoreIntoAppendedBytes`, `TestStoreBesideStalledAttributeChange` |
| chaos1 | 1 | Rule 3: no commit follows a refusal. The chaos check no longer excuses it. | `TestLostStoresPoisonFileUntilItIsClosed` |
| known33-shared | 1 | Rule 3 | `TestLossOfMappingFencesItsProcess` |
| doc1 | 1 | LMDB's file is identified by its magic number. | `SharedLockOfFirstByte` |
| vfs3 | 1 | Its guard is deleted. | `TestCallUnderInodeLockAfterAttributeChange` |
| known18 | Stores 1, loads 3 | Rule 1. A load: stopped. | `TestPageLeases/StoppedMount`, `StoppedMountWithShownValue` |
| mnt9 | 1, and 3 beside a change of the old parent | The kernel only tries the locks for a dentry's move (`__d_unalias`; not run again). | `ParentOfMovedDirectory`, `WatchOfMovedDirectory` |
| map1 | 3 | The kernel fills a pinned page after its eviction, and reports no pin. The test loses the data. | `UntracedReadIntoMapping` |
| known5, ring3 | 3 | `copy_file_range`, `sendfile`, `io_submit`: stopped, with 0. | `TestCallsThatSendNoRequest` |
| known33-directory | 3 | `flock`: stopped. | The same |
| known39-offset | 3 | The offset was 4 and the size 9. The reply to `WRITE` has only a count. | `OffsetAfterAppend` |
| known39-flock | 3 | Dropping the last reference: stopped. `FLUSH` does not tell which `close` is the last. | `TestFlockEndsAfterCloseOnStalledMount` |
| strict3 | 2 | On ext4, 113 of 73,310 `sendfile` calls beside appends and truncates returned zeros. | `TestUnrefusedSendfileZeroesOnlyTruncatedBytes` |
| fuse4 | 1 | Rule 4 | `TestLoadPastEndBesideStalledTruncate` |
| map2, fuse4-stall | Open | Unchanged. Both concern availability. | |
