# The file audit

## Problem

A read, a change and a removal left no record, so a firm could not ask who had opened a document. Servers know no paths, a client must not be able to avoid a record, and requests run on executors that cannot wait.

## Design

| Question | Chosen | Rejected, without building it |
| --- | --- | --- |
| Where is a read seen? | After the gate of every metadata and storage server | Only lookups: a client that remembers a write ID needs none. Reports by clients: they can be omitted. |
| When is it durable? | Within 0.25 s, in the volume's shard | Before the reply: each file's first read would wait for a Raft round in another shard, and fail with it. |
| How are repetitions dropped? | A table of 131,072 seeded 64-bit fingerprints, without a lock or an allocation | A map of the hour's accesses grows with the load. A miss in the table only repeats a record, which the shard ignores. |
| Changes of names | In their own Raft command | After the reply: a client that disconnects would cancel the handler, and a crash would lose the name. |
| Who made a queued operation? | Its `Submit` is a `change`, and the combiner's commit a `combine` | No record for the combiner: it could change the file unseen. |
| Paths of existing files | The administrator's client lists the volume | An index from files to names costs a record for every file of the cluster, and older files would lack it. |
| Paths of removed files | One sealed name per file, with a count of the records and names that refer to it | The name only in the remover's record: that device could evict it, and so hide the path of another's read. |
| The limit | Per device and volume, oldest first, with an `evict` line | One limit per volume lets a device evict another's. Dropping new records lets it flood first and read unseen. |

IDs of no file add no record, so a reader of a small volume cannot reach its limit. A server whose queue is full refuses the request instead of dropping its record.

## Wrong guesses

- The first version drained its queue in the server's `Close`, for up to 1 s. The simulation closes a server to crash it, so that would have changed every fault's timing. Only a process that stops drains now.
- Every simulated test passed while each real metadata server panicked in its first lookup: only the simulation sets `WallClock`.
- A filter by path at first missed the earlier reads of a file that had been renamed, and one damaged name failed the whole command.

## Cost

The commit before the audit against the one with it, alternating, on 32 cores (AMD EPYC), with `mixed` and 512 clients:

| Run | Before | With the audit |
| --- | --- | --- |
| A quiet machine, 15 s after 10 s: mutations/s | 18,246; 18,197; 23,286 | 17,292; 19,288; 22,819 |
| A load average near 58, 10 s after 4 s: µs of CPU per mutation, metadata | 188; 181; 182 | 178; 182; 181 |
| The same, storage | 267; 256; 260 | 251; 255; 252 |
| `small-files`, one pair of 8 s: files/s, and µs of the metadata servers per file | 6,862; 741 | 7,224; 784 |

The three pairs have ratios of 0.95, 1.06 and 0.98, so no cost of `mixed` shows beyond the noise. All of its clients are one device, so it adds few records. Many devices, and the time of `audit files` on a large volume, were not measured.
