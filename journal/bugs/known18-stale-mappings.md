# known18, mnt10, known7, known4, known40-refused: the kernel's cached pages went stale

**Found by** a model that ran the documented limits as scripts, and mnt10 by a model testing the mount.

**Symptom.** A mapping showed plaintext that another client had truncated or overwritten (known18), at times even after `stat` (mnt10).
`msync` dropped a store of the value that the stale page showed (known7), or refused a store that followed the other client's write, and failed
other descriptors' `fsync` (known40-refused). `sendfile` of a mapped file returned the old bytes, or zeros after a local truncate (known4).

**Cause.** The kernel uses a cached page without a request, and nothing dropped it before another client's commit. [The earlier entry](../kernel-inode.md#other-limits)
called that unfixable, before read leases existed.

## Fix

A `READ` into the page cache is answered only under a pinned read lease on the file, in every `--leases` mode. The mount evicts the pages before it releases
that lease, and 400 ms before it runs out. `--leases off` was for machines whose clocks miss pauses, but a mapping without a lease is worse there too.

| Problem | Rejected (reasoned) | Chosen |
| --- | --- | --- |
| A contended file gets no lease, and a busy one never has the requested version. | Block until the file is quiet. A cluster at feature level 1 has to do that. | A required lease is granted at any version, and the mount reads afterwards. The leader postpones it while a change waits, so neither side starves. |
| An invalidation waits for a locked page, whose `READ` waits for the next lease. | Fail the `READ`: the second failure is `SIGBUS`. Answer it under the old lease: a busy reader then always has a page. | Invalidate around the pending `READ`s, whose pages have no contents. An invalidation that meets a newer one is left waiting, and another starts. Read-ahead is synchronous now, so that no `READ` hides in the kernel's background queue. |
| An invalidation waits for a dirty page, whose commit waits behind the recalling change or for an unreachable cluster. | Let that commit overtake the file's queue: a busy mapping would use up each append's attempts. | Reply to the writeback first. Every later request on the file, and each rename, link and unlock, waits for that deferred commit. `fsync` and `close` report its failure. The release waits for it too, unless it has entered the queue. |
| The kernel suspends writeback during a local truncate, and zeroes the rest of a page that is in a pipe. | | Evict at the `security.capability` query that precedes the truncate, and hold `READ`s back until it ends. |
| A large eviction or a slow `READ` takes longer than 1.9 s. | A longer lease, which every crashed holder would cost. | A renewal names the leases that it needs time for, for at most 5 s after their recall. |
| The mount commits other clients' writes as a combiner, exempt from its own lease. | | Such a commit does not name a pinned lease. |

## Wrong guesses

- The delay of a recall was first one flag per renewal. The renewal that was already waiting at the leader lacked it, so a pin of an existing lease lost its
  time at the recall. And a holder that receives no replies would have delayed every change by 7 s.
- Holding `READ`s back for each local truncate starved them: 50 rounds of `TestPageLeases/LocalTruncates` took 17 s. A truncate now waits for the pending ones, and they take 0.7 s.

## Tests

`TestCachedPagesAndSizeAreCoherent` had the failing cases. `TestPageLeases` adds 80 faulting threads, a shared log, local truncates, a private mapping, an outage and a stopped mount.
`pin_test.go` checks the protocol in virtual time, under partitions and new leaders. `model/read_lease.pml` does not have pins.

Two cases of `TestMappedWriteback` required `EIO` for a store after another client's write, which is known40-refused. They now stop the mount to get a stale page.

## Cost

Milliseconds, in three alternating runs of a local cluster with the default `--leases`, on 32 virtual cores at a load average of 90.

| Job | 3236469 | With the fix |
| --- | --- | --- |
| Run `true` from the mount | 4.1-5.2 | 10.0-10.9 |
| Load 32 MiB through a mapping | 270-363 | 254-265 |
| Overwrite a byte of a file that another mount has mapped | 1.6-2.6 | 4.5-5.3 |
| `fsync`, which is now a request | 0.00 | 0.02 |

A mapping, and so a program that runs from the mount, now blocks while the file's shard has no reachable leader. Pages are evicted a minute after the file's last page `READ`, so that an idle
mount stops renewing. At feature level 1, a load after another client's write took 3.3 s. With servers of the first release it fails.

## A mount that does not run

A stopped or killed mount evicted nothing. Its watchdog, until then a shell, is now the mount's own program and shares the connection. The mount tells it the range of each `READ`
and each renewal. It invalidates a file 200 ms before the lease runs out, and every file when the mount dies.

| Problem | Rejected (reasoned) | Chosen |
| --- | --- | --- |
| An invalidation waits at the first dirty page for the stopped mount, and the later pages stay. | Abort the connection: Ctrl-Z would end the mount and lose its buffers. Answer the writeback in the watchdog: it would also take other requests. | One invalidation per page. Each that blocks keeps its page locked, so a load waits too. No store is lost. |
| An abort drops no page. | | Invalidate first, and abort after at most 250 ms, which lets the blocked invalidations finish. |
| systemd kills the watchdog once the mount has died. | | `ExecStop` waits 1 s after a crash. This was not run under systemd. |

**Tests.** Four cases of `TestWatchdogEvictsPages` loaded the old byte without the fix. The cases of `TestPageLeases` that need a stale page now stop the watchdog too.

**Cost.** A process with 2.5 MB of private memory, and a write to a pipe per page `READ` and renewal. While the mount is stopped, programs that use its mappings block, and
each dirty page holds a thread in uninterruptible sleep, which counts in the load average.

## What remains

Nothing evicts if the watchdog does not run either, as in a frozen container, or once 1,024 pages block its threads. The README lists that as known18.
