# Fragment index and space reclamation

## Problem

Per small write, each replica reads one block, puts one, confirms it, and some seconds later deletes
another. With six servers on one machine each sees 20,000 of these per second. At 10 µs per Pebble put
and 20-40 µs per get, an index that is read and written at each step would take about 150 µs per write,
three cores per server. An index that is only in memory cannot hold 26 TB in 2 GiB, and would make a
restart read the whole log.

Figures are from a 32-vCPU AMD EPYC virtual machine. `BenchmarkOverwrites` offers that workload to one
store, on a 256 MiB file with 80% of the writes in a fifth of the blocks.

## Write-back generations

Changed entries collect in a map. Every 10 s, or at 131,000 entries, the map is written as one Pebble
batch and then serves as a read cache for two more generations. A fragment that is put and confirmed
within a generation costs one Pebble put, and one that is also deleted costs none. One batch per
generation makes the index, its counters and the log position consistent after a crash without a
write-ahead log. An LRU cache with dirty entries would evict them one at a time and lose that property
(only reasoned about).

One run of 900,000 operations each, side by side on tmpfs, with a load average near 50:

| Variant | CPU per operation | Log bytes written per byte put | Peak disk use |
|-|-|-|-|
| As shipped | 52 µs | 1.03 | 2,898 MiB |
| Generations of 4,000 entries | 133 µs; fell behind the offered rate | 1.04 | 2,662 MiB |
| Compaction that does not wait for recent garbage | 57 µs | 1.10 | 2,197 MiB |

Waiting one round saves less copying than I expected, 7% of the writes for 700 MiB. It stays because
the space comes back as soon as the load ends, and the store stops waiting when the disk is nearly full.

On an idle machine with ext4, three runs of 640,000 operations: 44, 48 and 52 µs of CPU per operation,
the system calls and the benchmark's own work included; p50 1.2, 1.2 and 1.4 ms; p99 11, 17 and 18 ms.
Latency counts from the scheduled time, and one goroutine issues all reads and puts. I had not found
the cause of that p99; [storage-speed.md](storage-speed.md) follows it up, and adds a key filter. On the busy machine most of the tail was that goroutine running late. In a
profile, index lookups were 30% of the CPU time: half Pebble gets, and a third probes of the three maps
under the store's mutex. Removing one redundant probe per miss made no measurable difference.

A put still pays one Pebble get, usually answered by the Bloom filters, so that a duplicate can never
replace a live block. A key per record instead of per fragment would make puts blind, but would turn
every read into a seek, which uses no filter; not built.

Growth, with one-block fragments: at 60,000 the heap was 46 MiB and a clean restart took 16 ms; at
600,000, 192 MiB and 0.5 s on the busy machine, with an index of 63 MB. The caches stop growing at
256 MiB. Memory and restart time still grow with the number of segments, each of which costs a `stat`
and a counter; the segment size grows with the capacity to keep that near 100,000. I did not test
anything near 26 TB.

## Checksums beside the blocks

A table of checksums in the record header would need two I/Os for a cold one-block read, and checksums
in the index would add 1 KiB to the entry of a full fragment. With a checksum before each block, a read
is one I/O and erasing a block leaves its neighbors verifiable. The checksum covers the block's identity,
so reads take no lock against compaction: a read that lands in a recycled file fails it and looks the
block up again.

## Erasing cut blocks

Compacting a segment for one cut block would copy up to 256 MiB. Punching holes frees nothing for a
4,144-byte slot, and is not portable. So the store overwrites the slots with zeros, from a queue in the
index. The hard part is the copies that the index no longer names:

| Copy | Handling |
|-|-|
| A duplicate from concurrent puts, or a damaged block | queued for erasure when it stops being live |
| Compaction's source | removed in the same round; if the round is interrupted, the next one resumes it |
| Compaction's output, if the block died meanwhile or a crash discarded the move | queued for erasure |
| A spare segment | deleted if a whole round has not used it |
| The tail of a recycled active segment | sealed, and so erased, at the next round |

Only sealed segments are overwritten: zeros in the last batch of the active one would look like a torn
tail to recovery, which would drop the acknowledged records after them.

## What review and testing found

- My first check for a lost log directory refused to open if the index was ahead of the log. Each
  attempt created a segment, so after enough restarts the check would have passed. The store now numbers
  new segments above its checkpoint and reports the blocks of missing segments as damaged.
- My first model test scrubbed after each crash, to allow for erased blocks that came back as live. That
  excused a real window, in which a listing had committed an erasure that was not flushed yet. Erasure
  now waits for the flush, and the test allows no such block.
- Of two planted bugs, removing segments without flushing the index was caught by two tests. Never
  sealing a recycled segment was caught by none, so it now has its own.
- The crash model test passed 300 seeds of six crashes each.
- On a 64 MiB tmpfs, puts stopped at 87% full and resumed 0.2 s after half of every fragment was erased.
  When another file then took all free space, a write failed with a real `ENOSPC`; reserve puts worked
  again after 0.9 s, and ordinary ones 1.8 s after more deletions. Nothing was lost.

## The key filter at 26 TB

The filter stopped at 64 MiB. A 26 TB server has 25 million full fragments, 38 million last blocks of files, and whatever overwrites
have fragmented. With the counters of 150 million fragments and one group's filter filled to its rebuild (`TestFiltersOfLargeServerAreAccurateAndBounded`):

| Limit | Memory | False positives |
|-|-|-|
| 64 MiB | 67 MB | 44% |
| 1/65,536 of the live data | 337 MB | 1.1% |

One filter of that size would exist twice during a rebuild, and serve nothing after a restart until the whole index had been read. So each
placement group has its own. A limit remains, because 26 TB of one-block fragments would need 14 GB.

`BenchmarkLargeIndex` with 10 million entries in 128 groups, one run at a load average above 100: a new key took 0.7 µs with the filters and 40 µs
without, and rebuilding all of them took 21 s.
