# Bounding the growth of block maps

Each small write adds up to two extents to a map and a fragment to three storage indexes, and a log gets one extent per
block. A keyless server cannot merge them, because a write ID is sealed into each block.

The growth has a hard bound without any work: a page holds at most one extent per block. So defragmentation is an economy,
not a safety measure, and the question was only when to run it. Three options were reasoned about, and the last was built first.

1. **In the write path**, once a page passes some extent count. It turns a 4 KiB write into a 1 MiB one at unpredictable
   moments, and under a Zipf workload rewrites exactly the windows that fragment again at once.
2. **After a sequential read**, which has the plaintext anyway. It makes reads write, which readers may not, and uploads
   from a laptop that only asked to download.
3. **A command**, run on a schedule by any writer near the cluster: `blindfs defrag`.

It reuses the commit of key rotation, which stores the same plaintext under a new write ID with every old block in the read
set, and keeps the modification time. A window with more than 8 extents is rewritten; a conflict skips it. The edge block is
left out, so appends never conflict with it. After a run, a file without holes that nobody is writing has at most 8 extents
per MiB, plus its edge.

## Does a bound without an operator pay?

700 TB is 171 billion blocks. At 31 bytes per extent and 46 per fragment, the worst case is 6.0 TB on every metadata server and
300 GB of index on each storage server. That is under 1% of the data, but it is not remote: a log of small appends *is* the worst
case. The measured `shared-log` had 10,227 extents in 10,312 blocks.

In bytes a merge never pays. It writes 800 KB over three replicas to save at most 10 KB of maps on five servers and 9 KB of
indexes. It pays because every metadata server holds all maps, so that is the one disk that adding servers does not enlarge. The
threshold therefore trades the bound against the rewrites, computed for uniformly random writes that all go cold:

| Merge a 64-block page above | Metadata database | Blocks rewritten per small write | Per storage server at 40,000 writes/s, before compaction |
| --- | --- | --- | --- |
| 4 extents | 1.2 TB | 32 | 200 MB/s |
| **16** | 2.2 TB | 8 | 50 MB/s |
| 32 | 3.5 TB | 4 | 25 MB/s |

A log is merged to one extent per page under any of them. 16 keeps the database on one ordinary SSD.

## Who merges, and when

Only the last option was built.

- **A scanner**, elected per volume. It needs a lease, a cursor and a walk of a billion files, to find pages that writers knew about.
- **Every writer looks at each page that it wrote.** Random writes would double the lookups, and a log's 2,000 clients would race
  to upload the same page.
- **The shard says so, and the last writer acts.** The shard has the page in hand when it applies a commit, so the report costs a
  comparison. Extents already record the generation that wrote them, so a lookup returns the newest. If that is still the client's own
  a minute later, the page is cold, and no other client can conclude the same. One number gives both coldness and an election.

The unit is the page and not the 1 MiB window: a map has a record per page anyway, and a smaller range goes cold sooner. Pages in use are
not merged, but there are at most as many as a minute has writes: about 2.4 million at the peak, or 5 GB of maps.

The price is that a client that exits within the minute leaves its pages. A log that only `blindfs append` writes is never merged.

## What went wrong

- **The election did not work at first, and every test passed.** On `shared-log` the extents levelled off as expected, but merges
  put 8,400 blocks while the log grew by 6,500. A trace showed that the newest generation was always 0. An early writer of a page remembers
  a length that ends inside it, so its lookup looked small enough for the relay, which builds a new response without that field.
  The *first* writer merged. The test had filled each page in an instant, so one merge per page resulted either way. With 2 s between
  appends it counts 9 merges instead of 3. After the fix, merges put 6,270 blocks for a growth of about 6,500.
- A merge advances the generation, which was the ETag. A conditional PUT would have failed a minute after an unrelated write.
  ETags and the SDK now use the last generation that changed plaintext.
- I expected the default to show on `small-write`. It removed 45 of 11,390 extents in 3 minutes: under Zipf, the pages that
  fragment that fast are those still being written. With a delay of 5 s the count levels off at 11 per page, for 2.7 times the
  bytes put. That is the cost that the minute avoids.

Coverage counters show that the fault tests exercise it. Before that fix, 16 seeds of the simulation committed 200 merges and lost 49 to
conflicts, and one chaos run 824 and 32.

## Measuring the other bounds

- **Write amplification.** `write_bytes` in `/proc/PID/io` gave 7 times what the metadata servers' device received, and twice the
  storage servers', probably because it counts a whole large folio for each small write. Loop devices gave the real count. A storage
  server writes 6.6 times the sealed bytes that it receives. Of 534 MiB in a 20 s trace, 384 were large writes to the log, which are compaction's, 115 small
  ones, 19 zeros and 16 the index. That is well above the 3.5 that the store's own test gives at this rate of overwrites. The store had only 13 segments of
  live data; whether that is the cause was not tested.
- **The sweep** of 10 million extents runs its steps back to back. A quarter of the step budget gave another client a p99 of 10 ms during
  the sweep against 3.9 before, and took 122 s. The full budget gave 26 against 14 and 22 against 17, in about 63 s. The machine's noise
  exceeded any gain, so the budget stayed. In the state machine alone, the truncate takes 0.55-0.83 ms against 0.13-0.18 ms for 10 extents.
