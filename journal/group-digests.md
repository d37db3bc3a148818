# Comparing storage with the maps by digests

## Problem

After each start, and about daily, a storage server resolved every fragment that it held and listed every reference of its groups.
Both ran under the lock that blocks a shard's commits. At 26 TB per server that was estimated at up to 85 minutes per restart.

A restart also leaves real differences, and they are spread thinly: at the target load each of 2,048 groups changes 20 times a second.
So after ten seconds of absence every coarse digest differs, and a digest alone saves nothing.

## Options

| Option | Assessment |
| --- | --- |
| Trust a saved feed cursor | Rejected [before](storage-repair.md): a disk that was copied from a running server is no consistent state. |
| A Merkle tree per group | Reasoned only. It would find scattered differences, but every commit would update replicated nodes on five servers, and old data would need a migration. |
| One replicated digest per group | Reasoned only. One more key per commit, a migration, and replicas of two releases would diverge. |
| Replay the feed from an untrusted cursor, then verify by one derived digest per group | Built. The replay removes the differences, and the digest shows whether it has. No format changes, and commits do no more work. |

## How it works

- **The digest is a sum.** A range contributes `hash(end) - hash(first)`, so adjacent ranges add up to their union. That matters because
  the maps divide a write at 256 KiB pages, the feed at 1 MiB windows, and the store by bitmap runs.
- **Nobody stores it.** A shard scans a group once, and then updates the digest from the feed records that its cache decodes anyway. A store
  scans its index once per start. A stored digest could agree with the maps while the index did not.
- **The shard answers for the caller's cursor.** The storage server pauses its feeds only to read its own digest and cursors. The shard then
  subtracts the later records. My first design returned digests with the feed, and would have held every feed while one shard was unreachable.
- **A mismatch proves nothing.** A third copy in transit causes one too. The server tries up to four times, and stops early if the
  difference repeats. It then lists the group as a merge join, and asks only about the differences.
- **Scans leave the lock.** `kv.DetachScan` copies the buffered keys of the range and opens a Pebble iterator under the lock, and reads after it.
  `NewSnapshot` would have forced a write-back per page.

The replay needed two rules. It waits while the repair queue is half full, because an overflow marks groups for listing. And it drops
deletions of blocks that are not stored, which `status` would have counted as garbage.

## Measured

`deploy/benchmark/storage_restart.sh`: one metadata and three storage servers, 256 groups and 4 shards, idle. Both binaries ran in turn on the
same directories, three restarts at a time. The 32-core machine had a load average above 100, so the CPU times are the better guide. They include
the `status` calls, and the storage server's whole start.

| Data per server | Build | Restarts | Until healthy, ms | Metadata CPU, ms | Storage CPU, ms |
| --- | --- | --- | --- | --- | --- |
| 100 MiB, overwritten by small writes | Listing | 6 | 669-1,109 | 260-340 | 420-550 |
| | Digests | 6 | 440-762 | 120-240 | 220-320 |
| 1 GiB, about 200,000 fragments | Listing | 3 | 2,167-2,474 | 830-940 | 2,680-3,030 |
| | Digests | 6 | 624-670 | 180-400 | 530-650 |

Ten times the data added about 600 ms of metadata CPU time before, and adds about 50 ms now. The storage server's time still grows, by about 2 µs per
fragment, since it scans its index for the digests and the key filter. By extrapolation, 100 million fragments take 200 CPU seconds, on four goroutines.

## Limits

- An absence longer than the feed's retention, 10 minutes, lists the groups that changed. By then they are usually moving anyway.
- A new shard leader scans each group once more.
- A moving group is always listed, since only the listing reports the fence.

## Planted bugs

| Bug | Caught by |
| --- | --- |
| The cache skips records and keeps its digests | `TestGroupDigestEqualsListingAtItsCursor` |
| A record that the scan included is added again | The same |
| A repeated difference counts as a match | `TestWrongCursorsCostOnlyListingsOfDifferingGroups` |
| The store's scan is combined with unpublished changes | Nothing at first. `TestFirstDigestIncludesPublishedAndUnpublishedChanges` was written for it. |
