# Block maps: fixed pages, ordered by placement group

## Problem

A shard applies commits serially, and the common one overwrites one block of a large file. The same
structure must truncate 10 million extents without a stall, serve pinned generations, and list what a
placement group holds. Measured beforehand in Pebble: a seek costs 30-53 us, a point read 21-41 us
and a put 10 us, against a target of 5 us for the whole commit. So the hot path can afford only
point reads that a cache can answer.

## Options

| Option | Outcome |
|-|-|
| One key per extent | Reasoned only. Finding a block's extent is a seek, which a point cache cannot answer, and a split writes three keys. |
| One key per block | Reasoned only. Point reads work, but a 2 GiB write is 524,288 keys. |
| Fixed pages of extents | Built. One point read and one write per small commit. |

### Page size

Median of three runs on a 32-vCPU EPYC machine at a load of 20 to 40, so trust the ratios only.

| Blocks per page | Cached overwrite, us | Overwrite in a map of 500 MB, us | Bytes allocated by it | 2 GiB overwrite, ms |
|-|-|-|-|-|
| 16 | 8.9 | 43 | 4,500 | 59 |
| 32 | 8.7 | 45 | 6,800 | 31 |
| **64** | 9.5 | 54 | 11,900 | 14 |
| 128 | 9.5 | 60 | 22,100 | 7.8 |
| 256 | 11.1 | 69 | 41,800 | 3.9 |

The columns are `BenchmarkApplyCommit`, `BenchmarkCommit/blocks=16777216` and
`BenchmarkLargestCommit`. The last one's pages were still cached.

I expected the copy of a full page (1,920 bytes at 64) to dominate a small commit. It does not: up to
128 the differences are within the noise, and the profile is flat, with cache misses in hash lookups
on top. 32 and 64 are both defensible. 64 stays because sequential data costs one record per page:
700 TB is 2.7 billion records of 67 bytes at 64 (derived), and twice that at 32.

On an idle machine with GOGC=400, applying an encoded one-block commit takes **4.6 us** (4.5-4.8, four
runs), with three writes: the page, the file's record and the slot. Narrowing the search within a page
by the block's offset gave 4.5 (4.4-4.6), within the noise, and was removed (de50786).

A page that is not cached costs about six times as much, under the shard's lock. That is the limit to
watch: about 20,000 cold commits per second and shard on the loaded machine. Reading the page before
the entry applies would move that cost off the serial path, and is not built. [Cold maps](cold-maps.md) has
what followed, and one record for the pages of a large extent.

### No index for ListGroup

The plan was a second key per stripe, ordered by placement group. It would need a reference count to
know when a stripe empties, and a listing would seek once per stripe. Putting the group first in the
page's own key needs neither, and a listing is one scan. In exchange a file's pages are scattered, so
a sweep scans once per stripe or once per group, whichever is fewer. The keys also depend on the group
count, so each server records it on disk and compares it with its peers'.

### Versions

Keeping dead extents in the page (reasoned only) would let every pin enlarge the page that each commit
copies. A page therefore holds only current extents. An extent that dies while a pin covers it moves to
a record whose key follows the page's. A commit decides that from one number in the file's record,
the newest pinned generation. Because an extent only moves to a higher key, a paged listing can see it
twice but never miss it.

### Cuts

A cut of up to 1,024 blocks edits its pages at once. A longer one is a mask in the file's record.
`BenchmarkTruncate`, single cold operations on the loaded machine, with extents of 27 blocks:

| Extents | Truncate, ms | Sweep, s | Sweep steps |
|-|-|-|-|
| 10 | 0.13-0.18 | none | 0 |
| 10,000 | 0.42-0.65 | 0.012-0.020 | 29 |
| 10,000,000 (1 TiB) | 0.55-0.83 | 10.0-12.5 | 20,606 |

A new mask absorbs the earlier ones that it covers, so repeated truncates to 0 keep the list at two.
There are two exceptions. A pin between two masks must see the first and not the second. And the oldest
mask is being swept: absorbing it would restart its sweep at each truncate, possibly forever. At 64
masks, a further long cut gets Overloaded until the sweep retires one.

## Evidence

`TestModel` compares lookups with plain arrays under random writes, cuts, pins, deletions and partial
sweeps. Nine bugs were planted in the masks, pins, resolution and feed, one at a time. Each failed
between 16 and 24 of its 24 seeds.
