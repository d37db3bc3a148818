# A write-back cache in front of Pebble

## Problem

Every commit reads and rewrites a few metadata keys: the file record, a map page and an outcome slot. The target is
40,000 to 200,000 commits a second, and each shard applies its commits on one goroutine. Earlier measurements put a Pebble
put at 10 us and a get at 20-50 us. At three reads and three writes per commit, Pebble alone would limit a shard to about
10,000 commits a second. The traffic is skewed, so most of those writes are overwritten again within a second.

## Options

**Write-through (measured).** One indexed Pebble batch per Raft entry, no write-ahead log, Pebble's block cache only.

**Write-back (measured, chosen).** Writes go to a hash map with a B-tree beside it for scans. Every 2 s, or at half of the
dirty limit, the map is frozen and written as one Pebble batch together with the applied index. Clean values and absences
are kept in a separate cache. The Raft log is the write-ahead log.

`BenchmarkIncrement` reads and rewrites 200-byte values chosen with Zipf 1.05, 32 per batch. Each run starts with cold
caches, does 1,000,000 increments, includes the final flush to disk, and checks the sum of the counters. The policies ran
alternately, on a 32-core AMD EPYC virtual machine with a load average of about 7 from other work. Microseconds per
increment:

| Keys | Write-through | Write-back | Ratio of medians |
| --- | --- | --- | --- |
| 10,000 | 5.42, 5.75, 5.71 | 0.72, 0.81, 0.71 | 7.9 |
| 2,000,000 | 11.97, 12.29, 11.28 | 5.73, 4.59, 5.46 | 2.2 |

Single calls (`BenchmarkAccess`, 10,000 keys, one run): a cached `Get` 204 ns, a `Get` of a cached absence 94 ns, a `Set` of
a buffered key 85 ns, none with an allocation. A `Scan` for one key takes 4.8 us, so scans stay off the commit path.

The estimate that motivated the work was too pessimistic about Pebble: a batched get and put together cost 5-12 us, not
30-60. The cache still pays, but with a long tail of keys it gains only 2.2 times, because the first read of each key goes
to Pebble under either policy. The gains of the write buffer and of the read cache were not measured separately.

The other options were only reasoned about:

- **All state in memory, with periodic snapshots.** A billion files do not fit.
- **One LRU list of dirty and clean entries.** It has three heap objects per key for the garbage collector to trace, and
  every hit writes to the list. The clean cache instead appends records to 64 KiB chunks and indexes them by offset, so
  neither the chunks nor the index hold pointers. Chunks are dropped and never reused, which lets `Get` return a slice
  without copying.
- **Evicting dirty keys one at a time.** Pebble would then hold a state that matches no Raft index, and replaying the log
  over it would require every command to be idempotent.

## Details that Pebble forced

- A restore ingests sstables and excises the old range in one manifest edit. Pebble can queue an ingestion behind the
  memtables and rely on its write-ahead log for durability. There is no such log here, so that mode is off.
  `TestRestoreIsAtomicAtEveryCrashPoint` recovers from a crash at each file operation of a restore, other than appends.
- An excise also removes data from open `pebble.Snapshot`s, so `kv.Snapshot` holds an iterator instead.
- `Get` has no error result, and returning nil for a failed read would let one replica act on a key that is absent only
  there. A read error therefore unwinds the transaction and fails the database.

## Remaining cost: misses

A cache miss within `Update` is read synchronously under the Store's lock. A creation checks two keys that are always
absent, and in a profile of 200,000 creations those reads were 72% of the time spent in `Update`.

Pebble's `Get` ignores the Bloom filters of the last level, so I tried an iterator with `UseL6Filters` instead. Both versions
ran at the same time, three times, at a load average above 30:

| | `Get` | Iterator with last-level filters |
| --- | --- | --- |
| 200,000 creations in one directory, in-process cluster | 23.9, 15.8, 20.5 s | 19.2, 11.6, 15.5 s |
| Increment of existing keys (2,000,000 keys, 500,000 increments) | 4.78, 5.27, 5.80 us | 5.84, 5.58, 5.78 us |

It is 1.2 to 1.4 times faster for absent keys and up to 1.2 times slower for present ones. I kept `Get`: a small write reads
present keys, and with a billion files the last level's filters would not fit in the block cache, so each read would load
one. If cold keys come to limit a shard, the next step is to prefetch a command's keys in parallel with its replication.
[Scale](scale.md#cache-misses) has what came of that.
