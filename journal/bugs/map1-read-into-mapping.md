# map1, map2: two costs of evicting mapped pages

**Found by** a model that tested [the page leases](known18-stale-mappings.md). 3236469 passes the script of map1.

## map1: `read` into a shared mapping lost its data

**Symptom.** While another client wrote to the mapped file, about 10% of the pages kept their old contents, and `read` and `msync` succeeded.

**Cause.** Direct I/O pins its destination, and dirties it only after the copy. An eviction in between takes the pinned pages out of the file. By reading, an `open`
or a lock of the file by another thread already did the same.

**Fix.** Before it replies to such a read, the mount stores the data into the caller's mapping itself, and loads each page again to see that no eviction came between.
Delaying evictions during reads (reasoned) cannot work: the pages are pinned before the request arrives, and the mount does not see the kernel's own invalidations.
Pages that were read through an `O_RDWR` descriptor are no longer evicted for being idle.

**Test.** `TestPageLeases/ReadIntoMapping` lost 5.4 of 6.3 MB without the fix.

**Cost.** While a file is mapped through an `O_RDWR` descriptor, each read on that mount is traced and reads its caller's `/proc/PID/maps`. That was not timed.

### Reads from another mount

A plain `read` from one volume into a mapping on another lost its data in the same way. The mount that serves the read now stores it into any blindfs mount's mapping.
A mount with such pages holds a lock on `/dev/fuse` at its device number, so the others need one `fcntl` per read to learn that there is none.

`TestPageLeases/ReadIntoMappingFromStoppedMount` lost its record in 2 of 2 runs without this.

| Median of a cached 4 KiB read, in three runs at a load average of 300 | Microseconds |
| --- | --- |
| No other mount has such a mapping | 25-28 |
| Another process has one | 47-58, with `PROCMAP_QUERY` (Linux 6.11) |
| The caller has one, or the kernel is older | 513-526 |

### What remains

Direct I/O from another file system sends no request, and an untraced call does not show its buffer. Nor does a mount see the lock of one with another `/dev/fuse`, or the device behind
an overlay. `O_DIRECT` reads from this machine's disk lost nothing in 18 s beside a writer, so the test uses an untraced read from a stopped mount.

A fix or a report must know that an evicted page was pinned. Each way that was considered fails (reasoned from the kernel's source):

| Way | Why it fails |
| --- | --- |
| A notification that spares the page | `invalidate_inode_pages2_range` ignores references, and a failed writeback does not stop it. |
| `POSIX_FADV_DONTNEED`, which spares it | It also spares every mapped page. Only `MADV_PAGEOUT` unmaps another process's pages, and not locked or shared ones. |
| Keep evicted pages in a pipe, and compare them at `msync` | Nothing tells which are pinned or when the I/O ends, so all would stay until the mapping does, again at each eviction. |
| Look for threads in a direct read | It misses `io_uring`, `libaio` and each read that ends between two looks. |
| Fail `msync` after each eviction of a written page | Every mapping that another client shares would fail. |

Evicting only the blocks that a change touches, as map2 needs, would leave outages and handovers.

One trigger never reaches the mount. In Linux 6.12.124, each `mmap` of a file that is open for direct I/O evicts all its pages (`fs/fuse/file.c:2647`), and that removes a clean page whatever its references (`mm/truncate.c:579-591`).
A direct read dirties its destination only at its end (`fs/fuse/file.c:679` for FUSE). Neither step sends a request for a clean page, so the mount can neither prevent nor report that loss. Opening files without direct I/O would avoid
this trigger, but would give up the coherence of `read`.

A model confirmed that on Linux 7.3. While an untraced read had pinned a clean page, the mapped file's mount and its watchdog were stopped, and the file was mapped again. That call returned, and the data was lost
after a successful `msync`, in 3 of 3 runs. With the same stop and no `mmap`, it was kept in 3 of 3. So no code of the mount runs at that loss.

## map2: a mapping of a busy file starved (partly fixed)

**Symptom.** 100,000 random loads from 16 MiB beside another mount's appender did not end in 20 s, nor did two mounts' stores into separate halves of a file. Both took 0.2-0.3 s on 3236469.

**Cause.** Each recall or handover evicted all pages after one `READ`.

**Fix.** A recall or handover waits while the mapping loads new pages, and as long again, until at most 1 s after the lease or ownership began. The mount then leaves the writers as much time
before its next lease. The two cases took 0.4-0.5 s and 0.9-1.0 s, in three runs each.

**Test.** `TestTurnLastsWhileWorkingSetGrows`.

**Cost.** A write to a file that another mount is loading through a mapping can wait for 1 s.

**Remains.** Every change still evicts all pages, so a working set that takes over 1 s to load is never cached. A recall would have to name the changed blocks and keep the lease, which was not tried.
