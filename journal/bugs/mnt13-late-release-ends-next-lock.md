# mnt13: a lock that is released by `close` ends the next holder's lock

**Found by** a model testing the mount.

**Symptom.** Without any fault, processes that released a `flock` by `close` lost locked increments: 861 of 4,459 with `--write-back`. OFD locks did the same.

**Cause.** The kernel derives the owner of those locks from the address of the open file description, and sends its `RELEASE` in the background.
The next `open` reused the address, so its request counted as the old owner's, and the late `RELEASE` then unlocked it.

**Fix.** Each locked range records the handle through which it was last locked, and a `RELEASE` ends only the ranges of its handle. The owner of a `flock` is its handle.
The owner of an OFD lock cannot be, because its request looks like that of a process's lock, which spans handles.

| Rejected | Why |
| --- | --- |
| Let a request wait for the `RELEASE` of the same owner's other handle | For a process's lock through two descriptors, none is coming. |
| Handle requests in the order of arrival | A `RELEASE` can wait in the kernel's background queue. |

**Cost.** Adjacent ranges that a process locked through different descriptors are not merged in the answer of `F_GETLK`.

**Tests.** `TestLateReleaseKeepsTheNextLock`, `TestUnlockWithHandleKeepsTheLocksOfOtherHandles`.
