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

**Limit.** The caller of `GETATTR` can hold the lock itself, as in `setxattr`, so the wait ends after 2 s and the mount only raises the size again. The race remains if the other thread does
not run for that long, or if the mountpoint cannot be probed. A size that a program learns from `read` alone is not protected.

**Cost.** One more round trip for the first `stat` that finds a larger size after another thread's `SETATTR`. It is 2 s if that caller holds the inode's lock.

**Test.** `TestStoresBesideAttributeChanges`. It is a race: without the fix, 2 of its 4 files failed.
