# known39-flock, known33-directory: lock changes that the kernel reports late or never

**Found by** the project's own list of limits, and shown by a model that tested those. An earlier analysis had rejected both fixes without building them.

**Tests.** `TestLocksThatTheKernelDoesNotReport`, `TestSecondHolderOfDirectoryLockIsRefused`.
Expected to fail: `TestFlockEndsAtCloseOnStalledMount`.

## A `flock` outlives `close`

**Symptom.** Right after `close`, another mount's `LOCK_NB` got `EWOULDBLOCK` in 43-56 of 200 rounds. It is now 0.

**Cause.** The `RELEASE` of the last close is asynchronous, and its `FLUSH` equals that of any other close ([kernel-inode.md](../kernel-inode.md#other-limits)).

**Fix.** The `FLUSH` of a handle with locks commits an announcement, which is a lock in a second table of the file. It ends after the `RELEASE` has been committed, or after 1 s without one.
A refused contender waits for it and tries again. The earlier analysis feared a script whose commands renew the announcement for ever. But each `FLUSH` picks a new byte,
and a later `FLUSH` proves that the file was still open during the contender's call, so it waits only for the byte that it saw.

**Cost.** A commit for each such close, including those of forked children, or 2 s while the cluster is unreachable. A refusal takes two more round trips, and up to 3 s after such a close.

**Remains.** No request says that no `RELEASE` follows, so one that arrives over 1 s late is missed.

## A `flock` of a directory excludes nobody

**Symptom.** `flock DIRECTORY COMMAND` on two mounts kept 29-33 of 40 increments. It now keeps all.

**Cause.** `fuse_dir_operations` has no lock method. An `fcntl` lock is not affected: a directory cannot be open for writing, so all of those are shared.

**Fix, in part.** Before each request, the mount reads `/proc/PID/fdinfo` for the directories that are open and not yet listed. It takes a lock that it finds there in the cluster, and
the holder's requests wait for that. `/proc/locks` would show every lock, but reading it excludes all lock calls of the machine. A waiting request can hold a directory's lock
in the kernel, so the wait ends after 30 s. The refusal then lasts until the unlock, or a script whose read had failed could go on to write.

**Cost.** One read of `/proc` per such descriptor and request, at most 16 unlocked ones, and a scan of up to 128 descriptors per `opendir`. Those bounds are why a lock can be missed.

**Remains.** The kernel sends no request, so no daemon can make the `flock` call itself wait or fail. Effects outside the mount are not excluded.
In Linux 6.12.124, `fuse_dir_operations` has no `flock` (`fs/fuse/dir.c:2201-2210`), so the call ends in `locks_lock_file_wait` (`fs/locks.c:2176-2181`). The only hook before that is a security module's (`:2168`).
The mount could refuse the call by holding the local lock of every open directory itself (reasoned). But it cannot see a waiter to release it for, so `flock DIRECTORY COMMAND` would never run, even with one mount.

**An attempt at that.** "It cannot see a waiter" was wrong: `/proc/locks` lists them. A model built a process per mount that held the directory's local lock. For a waiter it took the lock of a regular file, released the directory's, and waited to get that back.

| One run, with a counter outside the mounts | Increments kept, of 40 | `flock -n` of a free directory fails, of 20 |
| --- | --- | --- |
| Today | 20 | 0 |
| With the attempt | 40 | 20 |

A call with `LOCK_NB` is never a waiter, so it can never succeed, even with one mount. That would break programs that work today, so the attempt was not kept.
