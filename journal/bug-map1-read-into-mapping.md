# map1, map2: two costs of evicting mapped pages

**Found by** a model that tested [the page leases](bug-known18-stale-mappings.md). 3236469 passes the script of map1.

## map1: `read` into a shared mapping lost its data

**Symptom.** While another client wrote to the mapped file, about 10% of the pages kept their old contents, and `read` and `msync` succeeded.

**Cause.** Direct I/O pins its destination, and dirties it only after the copy. An eviction in between takes the pinned pages out of the file. By reading, an `open`
or a lock of the file by another thread already did the same.

**Fix.** Before it replies to such a read, the mount stores the data into the caller's mapping itself, and loads each page again to see that no eviction came between.
Delaying evictions during reads (reasoned) cannot work: the pages are pinned before the request arrives, and the mount does not see the kernel's own invalidations.
Pages that were read through an `O_RDWR` descriptor are no longer evicted for being idle.

**Test.** `TestPageLeases/ReadIntoMapping` lost 5.4 of 6.3 MB without the fix.

**Cost.** While a file is mapped through an `O_RDWR` descriptor, each read on that mount is traced and reads its caller's `/proc/PID/maps`. That was not timed.

**Remains.** The mount gets no request for direct I/O from another file system, and cannot find the buffer of an untraced call. No notification spares or reports a pinned page.

## map2: a mapping of a busy file is very slow (open)

Each change by another client evicts all pages, so nearly every load is a round trip. A recall would have to name the changed blocks and keep the lease, which was not
tried. Delaying the recall for as long as the mapping is in use (reasoned) would stall a shared log for one reader.
