# mnt3, mnt4: a lost lock does not fence orphans or stores into a mapping

**Found by** a model testing the mount.

**Symptom.** After a lock had passed to another mount, the new holder's data was overwritten by a background job whose parent had exited (mnt3), and by the old
holder's stores into a mapping of another file, once `cat` had caused their writeback (mnt4).

**Cause.** A request was fenced if the chain of its caller's parents reached the holder. An orphan has lost that chain, and the caller of a writeback is not who stored.

**Fix.** If the holder has exited or is not visible, the whole mount is fenced. Otherwise the mount finds the caller's branch below its common ancestor with the holder.
A branch that is newer than the holder is fenced if that ancestor is an init, if it is in another session than that ancestor, or if it has the locked file open.
 A writeback depends on every lock. While a lock is lost, each release first writes back all mappings, because their stores would otherwise apply after it.

| Rejected | Why |
| --- | --- |
| Fence the whole mount for every lost lock | One idle program would stop every user of the machine. |
| Fence only the processes that have the descriptor | It misses a job that closed it. |
| Fence every branch that is newer than the holder (built first) | It is exact for orphans, but refused each new command of the shell that had started the holder. `TestLostLockFailsNoBufferedWriteOfAnotherProcess` failed. |

**Cost.** Until the holder unlocks or closes the file, services that were started after it get `ENOLCK` too, and so does every store into a mapping. A lock call reads one file in `/proc`.

**Remains.** `/proc` does not show which processes are subreapers. An orphan is missed if one adopts it within their common session, it has no descriptor of the locked file, and the holder is alive.

**Tests.** `internal/frontend/mount/lock_scope_linux_test.go`.
Expected to fail: `TestLostLockFencesAnOrphanOfASubreaper`.
