# Review of the servers

The simulation and the chaos tests passed, so this review looked where they do not: failures that an in-memory disk does not
model, rare paths such as restore and volume deletion, and malformed requests. It read the code of `consensus`, `kv`,
`segmentlog`, `storage`, `meta`, `access`, `rpc` and `replica`. It did not read `placement`. What is said of Raft, Pebble and
Linux is from knowledge of their contracts; their source was not read again.

## Bugs

Each has a test that failed before its fix.

| Bug | Effect in the test | Fix |
| --- | --- | --- |
| A reconciliation queues the deletion of an orphan for 5 s, and the orphan task deletes it first. A resumed restore sees it gone, and puts and commits the same write ID. | The queued deletion erased all three copies of committed blocks. | The deletion names the failed operation, and removes only that operation's blocks. |
| After a failed sync the server exits, and Linux keeps the pages readable but clean. Recovery verified them from the page cache. | A recovered record was on no disk. A resent put would have been acknowledged. | Recovery writes the last group commit again before it syncs. |
| A segment counts as sealed before the directory sync of its rename, so an erasure could come first. | After a crash the erased record began the torn tail, and live bytes were zeroed. | `Erase` syncs the directory. |
| A purge deletes inodes before entries, and a lookup dereferenced the missing inode. Any panic in a `View` failed the database. | A cluster administrator's lookup during a volume's deletion stopped the metadata server. | The lookup fails with `FileDeleted`. Only a panic in an `Update` fails the database. |
| Requests were decoded before any limit or authorization applied. | One 8 MiB request of empty extents: 637 MB allocated, 62 MB after the fix. Both include the client and the simulated network. | Elements are counted on the wire, with a limit of 65,536. |
| Each get took its buffer, up to 1 MiB, before it waited for the disk. | Nothing bounded them but the 16,384 requests of a connection. | 64 MiB in all; further gets wait. |

A volume's key commitment, which is part of every grant's key, is now limited to 64 bytes. That came from reading and has no test.

## A first fix that was wrong

The first fix of the restore race simply skipped blocks that had been confirmed since. Seed 9 of the simulation then failed twice
in an estimated 1,000 runs. The one report that was kept shows a block that was never freed. The likely cause: an old answer confirms
a block before the feed's cursor is set, so the skipped deletion was its only one. Spared blocks now become unconfirmed, and are
resolved again. Seed 9 then passed 1,395 runs, and the code before either fix passed 1,418. That fits the explanation but does not
prove it, because the failure was rare.

A later review proved it. With tracing added to the commit that had the first fix, seed 9 failed 3 times in 696 runs. Each of the four leaked
blocks had been confirmed by a question asked before a feed's cursor was set, and its deletion had then been skipped.
`TestBlockSupersededBeforeFeedStartsIsDeleted` forces that order, and fails if spared blocks stay confirmed. With the second fix, seed 9 passed 709 more runs.

Only reasoned about: reconciling the group again after each skip. Under steady overwrites every pass would cause another.

## The request fuzzer

`FuzzClientRequests` records a real workload, and sends mutations of it to every client method as a cluster administrator. It then
crashes all servers and reads a file back. One input is about 1,700 random requests, and the seeds cover 84% of the statements of `meta`
and `storage`. 1,781 inputs found no failure. It has one metadata server, so it does not compare replicas.

That result was weaker than it looked. With two validations removed on purpose, of a link's child and of an extent's write ID, its
seeds still passed. Sending each recorded request without each one of its fields caught the first. The second needed a commit that
bypasses the relay, whose put refuses the write ID first, and that has no read set, which is stale once the original has applied.
The 1,781 inputs predate these changes, and 246 more predate the last.

The 11 other fuzz targets of these packages, 3 of them new, ran for 12 s each without a failure.

## Read without a finding

- Raft: replay after a truncation that a crash interrupted; snapshots that bypass the log; votes and acknowledgements that wait for syncs.
- `kv`: write-back against cache fills; ingestion without a write-ahead log.
- Fragments: the key filter's rebuild against rotations; segment removal against checkpoints; recycled segments; borrowed and pooled buffers.
- Deletion: the feed, group drops, tombstones, expired creations and purges.
- Apply: no dependence on map order, the local clock or local settings outside the layout.

## Left open

- The request limits count encoded bytes. Directory pages and relayed blocks are built before the limit on unsent responses applies, and
  a queued operation keeps its whole request, unknown fields included. A certified client can so make a server use gigabytes.
  [Request limits](request-limits.md) closed this.
- The test harnesses of `storage` and `meta` resemble `simcluster`. They stay, because they use private state and `simcluster` imports
  those packages.
