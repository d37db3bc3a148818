# node1: a later write overtook stores whose writeback had entered the queue

**Found by** a model testing the fix of [vfs1](vfs1-queued-change-overtakes-stores.md), in 6 to 13 of 15 rounds without concurrency or faults.

**Symptom.** Mount A stored into a mapping, and mount B then overwrote some of those bytes. A's bytes replaced B's, or A's `msync` failed and its other stores were discarded.

**Cause.** A delays B's change with its read lease until the stores are committed. It released that lease early in three ways, of which a random comparison found the last two:

| A released the lease when | Fix |
| --- | --- |
| The writeback conflicted, as with an outdated cached block under a hole, and entered the file's queue. | After a conflict it commits directly from a linearizable lookup, up to four times. It enters the queue earlier only if the leader redirects it. |
| The `--write-back` batch that precedes the stores entered the queue, as an append to a shared file does at once. | While the lease is pinned, a batch commits in the same way. An append uses one draft for that. |
| Any own commit was refused, which ends the pin. | The release waits for the stores even then, and a queued change ends that wait only after a recall. |

**Failed attempt.** Avoiding the queue only after a recall left 4 of 186 files wrong with `--write-back`: a background commit can enter the queue just before.
Dropping the outdated block was not tried, because it removes only one source of conflicts.

**Cost.** A batch of a file with cached pages takes one more lookup. If the file has a queue, its first upload is wasted. The lookup was not measured. No protocol changes.

A model testing this fix measured the uploads of a `--write-back` mount that has one page of the file mapped read-only (pass2):

| Uploads per batch | Before (ac7e55d) | After |
| --- | --- | --- |
| Appends of 8 MiB to a log to which another mount appends | 1.01 | 1.4 to 1.9 in 5 runs, and 1.01 without the mapping |
| Overwrites | 2.5 to 2.8 | 2.8 to 3.3 |

`applyToCurrentBase` ignores `maxOptimisticAppendSize`, from which an append otherwise takes the queue's lease first. By reading, the wasted upload is one of the append's six drafts, so the bound on disclosure holds.
Requiring a writable mapping or pending stores in `mayPrecedeStores` was not tried.

**What remains.** If the queue already has an operation, including a concurrent call on A, B's change recalls the lease only at its commit. It holds the queue's lease by then, so the stores cannot precede it.
Letting them do so would use up the limited drafts of other clients' appends. A also gives up after 3 s, and a stopped mount's lease runs out, because one client must not block the others.

**Test.** `TestPinnedFileAvoidsQueue` and `TestStoreBeforeOverwrite` failed before. The latter expects both remaining cases to fail. A sequential random comparison of two mounts with a local file made 40 calls per file
(stores, writes, appends, truncates, holes and reads). Files that differed or had an error:

| Mode | Before | After |
| --- | --- | --- |
| `--leases on` | 3 of 162 | 0 of 240 |
| `--leases off` | 3 of 152 | 0 of 231 |
| `--write-back` | 21 of 142 | 0 of 380 |
