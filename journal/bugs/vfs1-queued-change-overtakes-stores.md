# vfs1: another client's queued change overtook earlier stores into a mapping

**Found by** a model testing the mount, in 15 of 15 rounds without concurrency or faults.

**Symptom.** Mount A stored `SECRET` into a mapping, and mount B then wrote zeros over it or truncated the file. `SECRET` was in the file after B's acknowledged call.
If B wrote another value, A's `msync` failed and its other stores were discarded.

**Cause.** B's cached block was outdated, so its direct commit conflicted and it took the file's queue. Its commit under the queue's lease recalled A's read lease.
A's writeback had to wait in the queue, so A released the read lease without it, and the stores were merged after B's change. Appends and truncates of a shared file start in the queue.

**Fix.** At feature level 2, a submission names its client's lease holder. If the queue is empty, the leader recalls the other holders' read leases before it queues the operation
(`recallBeforeSubmit`). A's writeback then meets no queue. The state machine is unchanged, and the commit still checks the leases.

| Rejected, without building it | Why |
| --- | --- |
| Repeat the direct commit from a fresh base | It misses the mutations that start in the queue. |
| Let the writeback overtake the queue's lease | A busy mapping would use up each append's attempts. |
| Recall before every submission | Every append to a busy shared log would read the lease table. |

**Cost.** A submission to an empty queue takes one local read. A mapping that is read again before the commit is recalled twice. Neither was measured.

**Limits.** The exceptions in [the mount's semantics](../../docs/posix.md) remain: another operation is already queued, or the holder's commit takes over 3 s. [node1](node1-writeback-enters-queue.md) keeps that commit out of an empty queue.
A client of an earlier release does not ask for the recall, and a leader that has not applied the earlier terms' entries can miss a lease.

**Test.** `TestPageLeases/StoreBeforeQueuedChange` failed before. The reproduction script now shows no difference from a local file in its 15 rounds.
