# known37: distant lockers and attribute writers starve

**Found by** the project's own reviews.

**Cause.** All waiters race for a released lock, so nearby clients that keep locking always beat a distant one. The [reservation of an inode](../contended-inodes.md) lasted 1 s, and its owner needs two
round trips.

**Fix.** A reservation lasts 1 s and two of its owner's round trips, up to 5 s. Locks use the same table: every fourth refused wait reserves the file from the moment that the blocking record changes.
The leader delays other sessions' acquisitions until the waiter's has arrived. Both need feature level 2. A queue of waiters is not possible, because servers do not know which locks conflict.

**Measured** in simulation, against four nearby clients: a lock takes 0.45 s at a round trip of 50 ms and 12 s at 700 ms. Two changes of attributes take 15 s at 700 ms.

**Cost.** Each reservation stops all acquisitions on its file for two round trips of the waiter, or for its timeout if that gives up.

**Left.** Many writers that retry at once can still [keep a full cluster full](known37-retries-keep-cluster-full.md).

**Tests.** `TestDistantClientGetsBusyLock` and `TestClientOnSatelliteLinkChangesBusyInode`.
