# LMDB on two mounts loses commits (known33-shared)

**Found by** a model that tested the documented limits: two writers lost 50 of 100 acknowledged commits.

**Cause.** LMDB keeps its writers' mutex in a shared mapping. Each mount had its own copy of that page, and the kernel reports no store into a cached page.
Leases cannot help, since both mounts only read as far as the cluster can tell.

| Option | Verdict |
| --- | --- |
| One mount maps a file for writing until it closes it, and the others get `SIGBUS` (reasoned) | It kills programs that work: those that take turns under a lock on another file, store into separate regions, or only read through `O_RDWR`. |
| Only treat `lock.mdb` like SQLite's `-shm` (reasoned) | It misses every other program. |
| **One mount at a time has the pages, and gives them up on request** | Six processes on three mounts made 18,376 atomic increments beside `fstat`, `open` and `msync`, and the file had all of them. |

**Fix.** A `READ` into the page cache of a file that is open with `O_RDWR` first takes a lock. The lock is in a table of its own, under an ID derived from the file's, so servers need no
change, programs' locks never meet it, and its loss fences nobody. Clients have no channel to each other, so the owner polls a second byte that the next owner locks.

A waiting `READ` keeps its page locked, so an invalidation of the whole file would deadlock. The owner therefore drops exactly the ranges that it has served. A `READ` that
overlaps the range being dropped is served after 20 ms, and its range is dropped again.

**A wrong guess.** Coherent pages are not enough for LMDB: a futex is woken only on its own mount, so a contended writer slept for ever. Its lock of byte 0 now excludes other mounts.
That first applied only to a file that was already mapped, and 3 of 3 runs still hung, because a process that does not initialize the file locks it before it maps it.

**Cost.** A commit at the first fault and one at the last close, and one read of the lock table per second and mapped file. A fault waits up to 1 s for another mount, plus a commit per dirty page.

**Remains.** A paused mount cannot write its pages back, and its programs keep running on them. Only waiting for it without a timeout would keep the exclusion, and then a dead machine
would block the file for ever. The watchdog now [blocks a stopped mount's programs](known18-stale-mappings.md#a-mount-that-does-not-run) at their next access. It cannot commit their stores,
so the next mount still finds a held mutex free.

No other mechanism is left. The compare-and-swap that takes the mutex sends no request, so a mount that stops after it and one that dies before it show the cluster the same messages. The next mount must treat
both alike: it waits or refuses for ever in both cases, or proceeds in both. Only a request for each store would differ, and FUSE has none, not even for the first store into a clean page.

**Tests.** `TestMappingsOnTwoMountsAreSharedMemory`, `TestCachedPagesAndSizeAreCoherent/MutexInSharedMapping`, and `TestMappingPassesOnFromPausedMount` with the expected failure.
