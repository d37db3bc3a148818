# The client's packages and retries

## Problem

`internal/client` had 69 source files in one package, and its `Volume` had 102 methods. Any file could use any field, so nothing showed
what depended on what. [An earlier review](client-review.md) had kept it that way, on the guess that a split would export more than it hides.

## The split

Sizes just after the split, without tests:

| Package | Files | Lines | Exported functions | Imports, of these |
| --- | --- | --- | --- | --- |
| `session` | 13 | 1,138 | 61 | none |
| `content` | 38 | 3,489 | 37 | `session` |
| `lock` | 8 | 942 | 11 | `session` |
| `member` | 1 | 288 | 9 | `session` |
| `namespace` | 18 | 1,910 | 28 | `session`, `content`, `lock` |
| `client` | 4 | 203 | 12 | all |

The guess was right about `session`, which every other package uses, and wrong about the rest. Four dependencies pointed the wrong way:

| Dependency | Replacement |
| --- | --- |
| Each operation asked the lock table for lost locks, and a new session started their recovery. | `session.Guard`, an interface of two methods that `lock.Table` implements. |
| Operations registered their pending aborts in the lock table. | `session` keeps them, and a release calls `WaitForAborts`. |
| `CheckLocks` read a counter in the cache of contents. Locks and names took their keys from that cache too. | `session.File` has the keys and the counter. This costs a second LRU entry per file. |
| `Abandon` knew the error of an append's limit on drafts. | That error wraps `session.ErrAttemptLimit`. |

`client.Volume` embeds the types of three packages, so callers changed type names and no method call. Type aliases in `client` would have
saved those edits, about 350 lines in 75 files, but left two names for each type.

## One retry policy

A write ran under nested loops for a replaced session, an unreachable replica, a retired key, the limit on drafts and an obsolete upload.
The first four restart the same function, so they are now one loop, `runAttempts`. `session.Retrier` decides about replicas and keys, for
reads and changes of names as well.

The loop for an obsolete upload stays inside the attempt. It must keep the file's lease and its base: a new attempt would go to the back of
the queue, and spend another of an append's [limited drafts](length-oracle.md). Resending one request until a server answers stays in
`metaclient` and `replica`, which servers use too.

## Logic that existed twice

- The client, the relay and a restore each turned extents into puts and derived their placement epochs. `replica.Upload` does that now.
  Each keeps its own scheduling: the client seals a fragment only when it is about to send it, and the relay sends all at once.
- Both Pebble databases repeated a failed write to the manifest, and stopped waiting for it in `Close`: one after the first failure, the other
  after ten. `disk.ManifestGuard` waits for ten.
- The two write-back caches over Pebble were not merged, a decision from reading them and not from a measurement.
  [That of the metadata](metadata-cache.md) stores bytes in arenas that the garbage collector need not scan, apart from its dirty buffers.
  [That of the fragment index](fragment-index.md) stores decoded entries with their previous flags, so that a fragment that is put and deleted
  between two checkpoints never reaches Pebble. They have only the rotation of generations in common.
