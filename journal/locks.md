# Locks across mounts, on servers that see no offsets

## Problem

The first mount left `flock` and `fcntl` to the kernel, so they excluded only processes on one machine. SQLite on two mounts would have
had no exclusion and no error. The usual fix, a lock manager that compares ranges, is ruled out: a lock from the end of a file on shows
its length, and SQLite's locks are one byte apart at offset 2^30.

## Who decides a conflict

Only the last option was built. The others were reasoned about.

| Option | Why not |
| --- | --- |
| Ranges rounded to blocks | SQLite's PENDING, RESERVED and SHARED bytes fall into one block, so a reader would exclude a writer's first step. |
| A keyed hash of each range | Equal ranges match, but overlapping ones do not. |
| Order-preserving encryption | It reveals the order of offsets and roughly their size. |
| One sealed table, replaced by compare-and-swap | A server cannot remove a dead client's locks from it. |
| **One sealed record per session and file** | Clients compare ranges. The server drops a dead session's record whole. |

The first sketch had one version per table and compare-and-swap for every change. It became a version per record, from a counter per
shard, because that gives three things:

- A release is unconditional and keeps its record's version. A stale copy then only shows too many locks, so a release never makes
  another client retry.
- An empty table needs no stored version, and there is no ABA problem when it is deleted.
- A client that knows nothing sends version 0, which succeeds on an empty table. The uncontended lock is one round trip with no read.

Medians of 200 calls through a mount, three runs, on a 32-core VM at a load average of 30, with the cluster's data in tmpfs:

| Call | ms |
| --- | --- |
| `pwrite` of 1 byte, for scale | 1.69, 1.70, 1.79 |
| Lock | 1.05, 1.05, 1.08 |
| Unlock | 1.06, 1.06, 1.11 |
| From the start of an unlock on A until a waiter on B has the lock (30 calls) | 2.92, 2.98, 2.97 |

A waiter holds a request on the shard's leader until the blocking record changes. All waiters wake and race, so a distant client can
starve under constant contention. A queue would need the server to know who waits for whom. Thousands of holders on one file were not
measured; each change rewrites the file's table.

## A lost lock

A client opens a new session by itself after the old one expires, and restarts unsent writes under it. Four ways for a former holder's
write to land were found by reasoning. Each has a test. Those of 1, 3 and 4 were run with their check removed, and failed.

1. **The restarted write.** A check in the mount before each write leaves a window, since the session can be replaced after it. The
   check is in `beginOperation`, after the session is chosen. An operation keeps its session, so the shard refuses it later.
2. **Another file.** SQLite commits by unlinking its journal. A former holder would unlink the next writer's journal and report success.
   So a lost lock fails every mutation of its client in the SDK, and of its process and descendants in a mount. Failing the whole mount
   was rejected: one idle mail client would block a laptop after each suspend. This case is real: in a run that stopped the mounts 6 times
   under SQLite writers, 2 of the 7 refused requests were unlinks.
3. **Another shard.** Shards learn of an expiry one by one. Treating the records of expired sessions as absent would grant the lock
   while the journal's shard still accepts the old session. The leader drops a record only once every shard has the expiry. The price is
   that a shard without a leader delays the release of dead clients' locks everywhere.
4. **A killed process.** Its write is abandoned, its `close` releases the lock, and the write can still be in the network. A release
   waits for the aborts of abandoned operations, which lost their 30 s timeout for that reason.

A lost lock first gave `EIO`, as on NFS. In that same run SQLite reported "database disk image is malformed" twice for a sound database,
once for each refused read. A program might delete such a database. Reads and writes now give `ENOLCK`. Lock calls keep `EIO`, because
SQLite retries a lock after `ENOLCK`: with it, 311 lock requests were refused and two transactions timed out. With `EIO` there were 6 and
none.

## What FUSE needed

- **No unlock is sent on close.** `FLUSH` ends a process's locks, so the mount can no longer answer it with `ENOSYS`. OFD locks look like
  POSIX locks in the request. They are recognized by outlasting the `RELEASE` of their handle.
- **Blocked requests count against go-fuse's memory bound** at the largest request size. With 16 MiB requests and 1 GiB, 64 waiters would
  have kept the mount from reading the unlock. This was found by reading go-fuse. The request size now follows the kernel's real limit,
  which gives 1,024 requests, and waiters get half of them.
- **Mappings are written back before a release and dropped after an acquisition**, as NFS does.

## SQLite in WAL mode

The hope was that flushing mappings at each lock would make WAL mode work. It did not: four writers on two mounts committed 240
transactions, and 236 were in the database, with no error and a clean `integrity_check`. The likely cause is that readers store their
marks into the page that holds the writer's header, and pages are written back whole. SQLite documents that WAL mode fails on network file systems, but
mail clients use it, and a silent loss is the worst outcome.

Every WAL user keeps a shared lock on the `-shm` file. The mount makes any lock on a file with that suffix exclusive between clients
and leaves it shared within one. The same test then has 240 of 240, with the mounts taking turns. Recognizing the lock by its byte, 128,
needs no name, but would change the locks of any program with fixed-size records.
