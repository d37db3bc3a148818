# page1: a reply to SETATTR lowers the kernel's size and discards a store

**Found by** a model testing the mount's fixes. 3236469 has it too.

**Symptom.** Another client appended. One thread called `fstat`, stored a byte below `st_size` into a mapping, and called `msync`, while another thread called `fchmod` or `futimens`.
In 4,547 rounds at a load average of 110, 10 stores were lost after a successful `msync`, and 3 got `SIGBUS`.

**Cause.** The kernel always applies the size in a reply to `SETATTR`, when the calling thread next runs. If that size preceded the append, and the `fstat` raised the kernel's size
before that moment, the reply lowered it again and truncated the dirty page. The mount noted the mismatch, but corrected it only at the next open or lock.

**Fix.** If a reply to `SETATTR` can have undone the raise, `GETATTR` calls `resetKernelSize` before it answers. That takes the inode's lock, which the other thread holds until it has
applied its reply. Every later `SETATTR` fetches the size after the `GETATTR` did. With the fix, 4,377 rounds had no failure.

| Considered | Why not |
| --- | --- |
| Wait for the reply, then fetch and raise again | Under continual appends and `fchmod` calls, each attempt can meet a new reply. |
| Read the other thread's system call from `/proc` | A running thread shows none, and an untraced one never does. |

**Limit.** The caller of `GETATTR` can hold the lock itself, as in `setxattr`, so the wait ends after 2 s and the mount only raises the size again.

**Cost.** One more round trip for the first `stat` that finds a larger size after another thread's `SETATTR`. It is 2 s if that caller holds the inode's lock.

**Test.** `TestStoresBesideAttributeChanges`. It is a race: without the fix, 2 of its 4 files failed.

## Two more ways to lose the store

A model found both by reading. Each lost the store after a successful `msync` in 2 of 2 runs on real mounts.

| Trigger | Fix | Test |
| --- | --- | --- |
| The thread of `fchmod` does not run for 2 s after its reply. `SCHED_IDLE` beside 16 busy loops on one CPU does that. | A traced `stat` holds no lock, so it waits without the timeout. | `TestStoreBesideStalledAttributeChange` |
| The program finds the appended bytes with `read`, which left the kernel's size alone. No `chmod` is needed: the kernel cuts each writeback at its size. | A traced read that passes the kernel's size raises it, if the mount has the file open with `O_RDWR`. | `TestStoreIntoAppendedBytes/AfterRead` |

The raise uses the size that the read has fetched. A second fetch would show servers whether the read has passed the old size within a block. A read keeps the timeout, because
it holds a transfer slot that the holder of the lock can need. An untraced read raises nothing: the raise evicts pages, and its destination can be one of them (map1).

**Cost.** Such a read is traced, and evicts the file's pages once per change of the size. A `stat` in that race waits for every holder of the inode's lock.

## Still open

This section predates the [mapping rules](../mapping-rules.md), which close it and replace the fixes above.

A store past the kernel's size is dropped if the program has learned of the bytes from the mapping itself, from an untraced read, or from another machine. The kernel does not send
those bytes, so the mount cannot refuse them. The race with `SETATTR` remains for a read or an untraced `stat` if the other thread stalls for 2 s, and if the mountpoint cannot be probed.
`TestStoreIntoAppendedBytes/AfterLoad` is expected to fail.

**Failed attempt.** A page fault that reads past the kernel's size raised it before its reply. The faulting page is locked, so that raise cannot first drop the cached pages as the others do.
`AfterLoad` passed. But `TestMappingBesideChangesOfTail/Default/Stores` failed, and under [the load that shows chaos1](chaos1-store-committed-despite-eio.md), 49 of 2,256 `msync` calls failed instead
of 6 of 2,946. It was not committed.
