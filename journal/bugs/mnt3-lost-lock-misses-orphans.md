# mnt3, mnt4: a lost lock does not fence orphans or stores into a mapping

**Found by** a model testing the mount.

**Symptom.** After a lock had passed to another mount, the new holder's data was overwritten by a background job whose parent had exited (mnt3), and by the old
holder's stores into a mapping of another file, once `cat` had caused their writeback (mnt4).

**Cause.** A request was fenced if the chain of its caller's parents reached the holder. An orphan has lost that chain, and the caller of a writeback is not who stored.

**Fix.** If the holder has exited or is not visible, the whole mount is fenced. Otherwise the mount finds the caller's branch below its common ancestor with the holder.
A branch that is not older than the holder is fenced.
 A writeback depends on every lock. While a lock is lost, each release first writes back all mappings, because their stores would otherwise apply after it.

| Rejected | Why |
| --- | --- |
| Fence the whole mount for every lost lock | One idle program would stop every user of the machine. |
| Fence only the processes that have the descriptor | It misses a job that closed it. |
| Fence a newer branch only if its parent is an init, it is in another session, or it has the locked file open (the first fix) | It spared the new commands of the shell that had started the holder. But a job that a subreaper adopted within its session kept writing. |
| Find out which ancestors are subreapers | `prctl` tells only the process itself. In `/proc`, an adopted job and a new child of the same parent look alike. |
| Record each `fork` from the kernel's process connector (reasoned) | It is unavailable in containers, wakes the mount for every process of the machine, and drops events while the mount is paused, which is when locks are lost. |

**Cost.** Until the holder unlocks or closes the file, `ENOLCK` also goes to services that were started after it, to new commands of the shell that started it, and to every store into a mapping. Older processes
and their new children are not affected. A lock call reads one file in `/proc`.

**Tests.** `internal/frontend/mount/lock_scope_linux_test.go`, and `TestLostLockFencesAnOrphanOfASubreaper`, which failed with the first fix. Two tests required that a newer
sibling of the holder may write, which contradicts that one. `TestLostLockFailsNoBufferedWriteOfAnotherProcess` now starts its writer before the holder, and
`TestLostLockFencesAnOrphanButNoUnrelatedProcess` checks the new child of an older process.
