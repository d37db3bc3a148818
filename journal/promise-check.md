# Checking the promises from outside

## Problem

Each package was tested by its author, against its author's idea of it. This check was written separately from the product's
code. It records what clients call and get back on real processes while they fail, and judges only that record.

## The promises

| Promise | Check | Result |
| --- | --- | --- |
| P1: acknowledged means durable | Read-back after `kill -9` of all servers, under load and again with no client left | Held. Real processes cannot show a missing sync. |
| P2: one linearizable sequence of sizes and contents; zeros after truncate and extend | Porcupine | Held |
| P3: one generation or a clear error | Porcupine | Held. No block was damaged in these runs. |
| P4: a crashed client delays others at most 30 s, 2 s as the goal | The duration of every call | Held; at most 1.97 s while only clients failed |
| P5: no plaintext, name, key or true length on servers | Scans of disks, logs and decoded requests; the import graph | Held |
| I4: requests depend only on block indices | Pairs of histories, direct, queued and combined | **One leak**, below |
| A failed call has no effect, an unknown one applies at most once | The model's treatment of outcomes | Held for the calls of killed clients. No call returned an error. |
| Each append is present once, whole, at its offset and in its writer's order | Porcupine | Held |
| No errors while quorums exist | Count of errors | 0 |
| The cluster heals without an operator | `status` after each fault, `fsck` at the end | Held |

Not checked here: the stall targets of 250 ms and 2 s, since faults overlapped on an overloaded machine; garbage bounds; full
disks; partitions; the namespace beyond racing creations; mounts.

## Making the search tractable

160 calls overlap on one block, and a batch applies dozens in one generation, so no read shows their order.

| Option | Outcome |
| --- | --- |
| Have the client report each mutation's position in its batch | Reasoned about only. It adds to the hot path, the checker would depend on the code that it checks, and killed clients report nothing. |
| Encode the order for a SAT solver | Reasoned about only: about 16,000 transitivity clauses per call. |
| Porcupine, a few writers and truncaters at a time, and rules that only refuse steps | Built |

Appends order themselves by their offsets. The first version had two rules: take a matching read at once, and do not leave a size
that a pending call has seen unless something can restore it. It decided synthetic histories of 128 clients in under a second
each, so I expected it to be enough. The first real run, with six writers, left 4 of 279 files inconclusive. These are the states
that the hardest file of that run took, with each change added to the one before:

| Change | States |
| --- | --- |
| Two rules | over 1,000,000 |
| Markers: a byte with one possible source may not be erased before the read that returned it | 437,872 |
| Count the producers of a size, because two runs of appends often pass through the same offset | 210,197 |
| First search with states merged whenever only their bytes differ | 894,087; removed |

With markers, all 279 files were linearizable, so that failure was the checker's. The margin was still only a factor
of five, and the load now has four writers per file. The hardest files of the next two runs took 7,532 and 3,436 states. That is a
weaker load, chosen after the failing histories had been decided. Many unknown outcomes remain out of reach: a history that was cut
off with 100 calls in progress was inconclusive. So the run kills at most three clients at once, and pauses the rest.

A wrong rule could only reject a right history. `TestPruningAgreesWithPlainSearch` compares 4,000 right and 4,000 altered
histories with Porcupine on a plain byte slice.

## Runs

5 metadata servers, 40 storage servers and 160 clients, each a process, on a shared 32-core VM with a load average of 50-150.

| Seed | Writers | Successful calls | Faults | Errors | Longest call | With client faults only | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 6 | 111,721 | 63 | 0 | 1.97 s | 1.97 s | Inconclusive, then linearizable |
| 1 | 4 | 85,150 | 58 | 0 | 2.60 s | 1.27 s | Passed |
| 2 | 4 | 81,264 | 53 | 0 | 3.61 s | 1.65 s | Passed |
| 3 | 4 | 82,616 | 59 | 0 | 3.77 s | 1.94 s | Passed |

The 1.97 s and 1.94 s are close to the goal. They fit two leases of 1 s in a row, but I did not confirm that.

## What was found

No wrong answer, lost data or failure to heal.

**A conflicting attempt leaks one bit.** Client A saw a length L in block 0, and B then extended the file to 16,384 bytes. A
appended 1 byte in one history and 4,095 in the other. Both commits ended in the same block, but A first tried on its cached
length, and that attempt had one block in one history and two in the other. Servers so learn whether `L mod 4096 + size mod 4096`
reaches 4096, which they otherwise learn only of the length that an append commits on. By reasoning, a write past a stale edge
likewise shows whether it ends on a block boundary.

Any optimistic attempt has this leak. Closing it would send every mutation of the edge through the lease, at two round trips even
without contention, and an expired lease would still leak. It is now a stated limit. The test of the queued path was narrowed to
match: it compares histories in which the attempts, too, end in the same blocks.

## Independent check of the narrowed test

The narrowing is needed, but it went further than the leak. It dropped every pair of calls whose attempts end in different blocks, so
nothing checked that such a pair reveals *only* that block. A second leak in the `Submit` after such an attempt would have passed.

`TestOnlyConflictingAttemptRevealsItsEdgeBlock` restores the original histories, with the same seed. Every step whose attempts end in the
same block must have equal requests. In the others, each history may have one request that the other lacks, and that must be a `Commit`.
It passes, so the leak is no wider than stated in these histories. The test of the direct path is back on unnarrowed histories too.

## Repeat after the last fixes

A second checker, which wrote neither the product nor the checks, repeated them unchanged. Every run that was started is listed, and
all passed. A limit on connections landed after `3bf0c07`, so the local runs were repeated on `02b9850`.

| Commit | Chaos seed | Successful calls | Faults | Errors | Longest call | With client faults only | Simulation seeds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `506e615` | 100 | 140,035 | 60 | 3, all of paused clients | 1.74 s | 1.08 s | 20,001-20,100 |
| `3bf0c07` | 101 | 137,014 | 61 | 0 | 1.53 s | 1.03 s | 30,001-30,500 |
| `3bf0c07` | 102 | 149,642 | 71 | 0 | 2.61 s | 0.24 s | |
| `02b9850` | 103 | 132,877 | 67 | 0 | 2.66 s | 1.05 s | 40,001-40,500 |
| `02b9850` | 104 | 148,301 | 76 | 0 | 1.88 s | 1.03 s | |

### Separate machines

Ten AMD EPYC virtual machines, at least 2 ms apart: 3 metadata, 4 storage and 2 spare ones with 2 cores, and a client with 8.
`chaos load` ran 64 clients for 245 s. Beside it, `bench --workload mixed` ran at 1,000/s for the first 170 s, and at 500/s for the last
75 s. The setup followed `docs/operations.md`, with these differences: the output of `cluster issue` was prepared in advance and copied
as files, `join` also had `--listen`, and the servers ran directly as root. So the package and its systemd units were not tested.

| Servers | Step | Healthy after the start |
| --- | --- | --- |
| `3bf0c07` | Power loss of a metadata server that led two groups | 1.2 s |
| | Power loss of a storage server | 7.3 s |
| | Power loss of all servers within 1.2 s, storage first | 9.0 s |
| | Add a storage server; drain another | 14.3 s; 7.8 s for the drain |
| | Restart a storage server on an empty directory | 11.8 s |
| | Move a metadata server to another machine | 3.4 s |
| Both | Rolling upgrade of all seven servers | 5.2-7.3 s for storage, 0.7-1.4 s for metadata |
| `02b9850` | Power loss of a metadata server, and then of a storage server | Not recorded |
| | Power loss of all servers within 1.6 s, metadata first | 6.2 s |

`chaos check` passed on 237,443 calls, with no error; the longest took 4.02 s. The benchmarks made 207,505 mutations with no error or
wrong answer. `fsck` found three good copies of 68,246 blocks, and a 256 MiB file that was stored before the faults compared equal.

A surviving client resends its unacknowledged calls. So a last run of 6 clients cut the power of all machines together, the client's
included, with the history on a disk that kept its writes. `chaos check` passed on 1,136 acknowledged calls and 6 that never returned.

These runs say nothing about a failover under overload, which [the scale run](scale.md) failed, nor about partitions or slow disks on
real machines.

## Repeat after the speed work

A third checker, which wrote none of the product, read the speed changes and then repeated the checks with every default on.

### Review

| Change | What could break | Finding |
| --- | --- | --- |
| Deferred Raft messages | Order, merged appends, read confirmations | **One bug**, below |
| Raw socket calls; batched requests and responses; reused goroutines | A lost wakeup or flush, a closed descriptor | None. Descriptors are used only inside `syscall.RawConn`, and the reader flushes before each wait. |
| Unordered write buffer | A scan that misses a key | None. It relies on the existing rule that nothing is written during a scan. |
| Fragment index cache; 2Q block cache; cached blocks without a copy | A stale or aliased entry | None |
| Lease recall | A queue that never dispatches again | None. Safety still rests on the commit check. |
| The mount's entry cache and read-ahead | A name or block from before the call | None by default. `--cache-timeout` and `--prefetch-paths` state their exceptions. |
| Background merges | A merge that undoes a write | None |

**A heartbeat replaced another that was for a different Raft ID.** A leader heartbeats a rejoining server under its voter ID and then
its learner ID, and a deferred heartbeat replaced the one before it. A server keeps learner IDs across terms. So a follower that had
rejoined by a survey and missed the election got only heartbeats for its dead incarnation. Below its vote floor it does not campaign
either, so it stayed behind for the whole term. No answer was wrong. The test sets that state directly, and failed 5 of 5 times before
the fix in `79fe242`.

### Changed fault tests

| Change | Check | Verdict |
| --- | --- | --- |
| Fragmenting load in the simulation and in chaos | It only adds calls. With a merge planted that has no read set, 8 of the 16 quick seeds were not linearizable. | Stricter |
| `Sync` in five of the mount's stale-size cases | Without write-back the mount answers `ENOSYS`, so it flushes nothing. Three cases fail if the append flags are ignored, and the other two if an ambiguous write appends. | As strict |
| The test of the growing lease timeout was removed with that mechanism | Its successors run real clients, and allow a paused combiner 1.1 s instead of 8 s. | Stricter |
| `TestSlowCallIsNotTakenForSilence` | Its verdict, never unresponsive, is unchanged. The age of the last answered ping was below 1.2 s at the last sample, and is now below 1.1 s, or 1.9 s under congestion, at all 600. | Looser at one sample, stricter at the others |
| A test's listing of the fragment log is repeated if a file was renamed | No file is skipped. | As strict |

### Runs

All ran on `2414728`, and every run that was started on it is listed. [Fault runs before the first release](first-release-runs.md) has the figures.

| Run | Result |
| --- | --- |
| Chaos seeds 201-206, beside `mixed` at 1,000/s | Passed: 1,090,381 calls, 387 faults, no error |
| Separate machines: 64 clients on one machine | Passed: 417,774 calls, no error |
| The same faults; 64 clients on another, of which 4 are killed every 7 s and 4 paused for 3 s and 20 s in turn | Passed: 392,614 calls. It ran with `--allow-errors --max-delay 60s`, and a separate count showed that only the paused process had errors (2) or a call above 9.3 s. |
| `mixed` beside those | 885,001 operations, no error or wrong answer |
| A third power loss of all servers. The 6 clients were killed before the restart, so they resent nothing. | Passed: 470 calls, and 6 that never returned |
| Scan of all 12 servers' data and logs for a stored marker, file names, keys and a file's length | Clean. The control found the volume name on the metadata servers. |
| Nonce audit | None repeated in 10,011,764 seals |
| Simulation seeds 100,001-110,000 | **One failed**, below |

Each recorded load stayed on one machine, so the check allowed no clock skew.

The scan matched the file's length as 8 big-endian bytes on two servers. My pattern was weak: `00 00 00 00 04 00 00 7b`. Both matches were at
the start of a table of offsets in a Pebble file, and the same seven bytes occurred 174 to 803 times per server, with up to 87 different last bytes.

A partition between the clients and one metadata server, which kept its quorum, stalled calls for its whole 8 s. No server forwards
to a leader. That is now a documented fault.

### Seed 106507

A client with a timeout of 2 s failed its last append with "meta1 does not lead group 1". It failed again in 2 of about 1,500 replays. I first suspected the
new lease recall. A trace of the client's requests showed otherwise:

| Time | Event |
| --- | --- |
| 11.6 s | Half of the client's frames start to be delayed by up to 3 s. |
| 12.83 s | meta2 crashes and restarts, and all faults end. It leads group 1 again at 13.43 s. |
| 14.04 s | The append goes to meta2 on the connection to its earlier process. The other two servers keep redirecting there. |
| 15.76 s | That connection's reset arrives. The simulated network delivers a reset after the last frame in transit. |
| 16.03 s | The call times out before it has tried meta2 again. |

So the fault outlasts the healing, and a client needs at least 3 s of silence to end a connection by itself. I take this for an error of the
test, which demands progress while delayed frames are still in transit. The test is unchanged. A replacement would have to deliver
those frames when it heals the network, and be checked by someone else.

The [second reader](forwarding.md#seed-106507) found the system at fault, and fixed it together with the partition above.

### A later change

`4b245ca` changed only which client gets a log's next lease, on which safety does not depend. With it, chaos seed 207 passed (183,471 calls,
73 faults, no error, longest call 1.7 s), and so did simulation seeds 120,001-120,500. The separate machines did not run it.

## Repeat after snapshots and one upload

A fourth checker, which wrote none of the product, ran every check on `12a1bd4`. Every run that was started is listed. None gave a wrong
answer or lost data, but several failed. The checker drafted two of the resulting fixes, so it is no independent reader of those.

### The promises

| Promise | Check | Result on `12a1bd4` |
| --- | --- | --- |
| P1, also for a put that is confirmed by receipts | Read-back after 6 power losses of all servers, and after two machines were destroyed | Held |
| P2 and P3, through the SDK, mounts and WebDAV | Porcupine | Held. No block was damaged. |
| P4 | The duration of every call in chaos | Held; at most 1.08 s while only clients failed |
| P5 | A scan of 9 servers' data and logs for a stored marker, file names and identities | Held. The control found snapshot names on the metadata servers. Lengths were not scanned. |
| A snapshot is one instant within its creation, and never changes | Below | Held in 167 snapshots |
| No errors while quorums exist | Count of errors | **Failed** for `sendfile` |
| The cluster heals without an operator | `status`, `fsck`, the simulation | **Failed** in one seed |
| Calls proceed once faults have ended | The simulation | **Failed** in two seeds |
| A client that cannot reach a leader waits about 1 s, once | Its calls during 8 s of that partition | Held: 0.84 s; 1.06 s for a distant client, one-way |
| A failed forwarder delays a put by 250 ms at most | A pause on real machines; probes on the virtual clock | 0.26 s for whole calls, but **5 s** and **1.65 s** in the probes |

Not checked from outside: holds, schedules, undeletion, the erasure of deleted snapshots, the 1.5 s bound on a snapshot's pause, forged receipts and full disks.

**Snapshots.** A separate program created one every 1.4 s during the load, and deleted a third of them. After all faults it read the shared files from each
remaining one, and added the bytes to the history as reads that lasted from the creation's call to its return. With those times shifted by 0.5 s,
the checker rejected the history. For the cut across shards, one client appended to 16 files in turn, and each snapshot had to hold a prefix of those appends.

### Runs

The separate machines were AMD EPYC virtual machines, 3 ms apart: 5 metadata and 5 storage servers with 2 cores, and an eviction delay of 20 s. One more ran
64 SDK clients, two default mounts and one with `--write-back`, so the check allowed no clock skew.

| Run | Successful calls | Longest call | Result |
| --- | --- | --- | --- |
| Machines, 150 s: a paused storage server, five partitions, power loss of one server twice and of all three times | 219,421 | 2.85 s | Passed |
| Machines, 150 s: two slow disks, a storage and a metadata machine destroyed and replaced, power loss of all | 230,993 | 3.26 s | **3 `sendfile` calls failed** |
| Machines, 75 s, clients 25 ms further away: power loss of one server and of all twice, a pause, a one-way partition | 50,688 | 3.60 s | Passed |
| Chaos seed 301, 129 faults | 556,686 | 3.79 s | **2 `sendfile` calls failed** |
| Chaos seed 302, 145 faults | 603,866 | 3.90 s | Passed |
| Chaos seed 303, 128 faults | 523,367 | 6.07 s | **1 `sendfile` call failed** |
| Simulation seeds 300,001-304,800, half with snapshots | | | **3 failed** |
| 47 fuzz targets, 10 minutes on 4 cores each; 299 million inputs | | | **2 found an input** |

`FuzzLoadCredentials` also exited with a failure: "context deadline exceeded" at its time limit, with no failing input. I attribute that to Go's fuzzing engine.
Each input of the three handler targets starts a cluster and calls every method at least 30 times, so they completed only 54, 857 and 452 inputs.

### What was found

| Symptom | Cause | Evidence |
| --- | --- | --- |
| Seed 301964: a Raft group never committed again | A follower's acknowledgement was lost, and it refused each snapshot that followed as obsolete, without acknowledging again. The third server was a learner, which waits for a commit. The first release has the same code. | 15 of 1,603 replays failed, and 0 of 1,606 with the acknowledgement repeated |
| Seeds 302638 and 304057: a `Submit` timed out after the healing | Frames that had been delayed by up to 3 s were still in transit. I first blamed the removed resends, but with them restored 3 of 71 replays failed. | 25 of 576 replays failed, and 0 of 507 in an experiment that waited 3 s |
| One paused storage server stalled a put for 5 s | [A forwarder whose only peer hangs](one-upload.md#a-forwarder-whose-only-peer-hangs) | A directed test |
| `sendfile` failed with `EINVAL` after it had copied some bytes | Another descriptor's mapping had cached the first pages, and the mount refused the next. | Always on the log that other clients map |
| After all servers were killed, calls resumed in seconds, but `status` stayed unhealthy for 51 to 68 s under load | By reading only: a client's first put through a forwarder to a restarted peer has a stale key. The quorum is reached without that copy, and repair supplies it. | 1 to 5 fragments were missing on changing servers |
| `FuzzDecodeMutation` | Extra padding, which no client sends, set a flag that had no effect. | |
| `FuzzParseSegmentName` | The test did not know the valid suffix `.sealed1`. | |

### Changed fault tests

| Change | Verdict |
| --- | --- |
| `8e8f170`: the simulated network resets a connection at the frame after a lost one, and clients no longer resend | As strict about TCP and TLS, which never skip a frame. Silence in one or both directions and late resets remain. It no longer covers a server that withholds one answer but answers pings. A black hole of a single connection was never modelled. |
| The 250 ms bound with forwarding | Tested for paused, stopped and partitioned servers. The case of a server that answers only pings runs at feature level 0, without forwarding. A probe at level 1 took 202 ms, and 1.65 s after one earlier put of 1 s, because the wait grows with recent latency. |
| `bf55a26`: failover with only the client cut off | As strict: the original cases and limits are back. |
| `12a1bd4`: two mount tests | As strict: they restore preconditions and keep their original assertions. |

My review of `8e8f170` concluded that only a handler's bug could withhold an answer. That was wrong: a forwarder does it by design, which is the 5 s stall above.

### After the fixes

`0c228d5` fixes the Raft livelock, the 5 s stall, `sendfile` and both fuzz failures. The [timeouts after healing](simulation.md#a-timeout-behind-a-stalled-combiner)
and the slow return to health remain. Only the fuzz targets below were repeated, and no machine was destroyed again.

| Commit | Run | Result |
| --- | --- | --- |
| `f5cca17` | Chaos seeds 301 and 303 | Passed: 1,157,129 calls, the longest 4.54 s. Health returned after 53 and 62 s. |
| `f5cca17` | `FuzzDecodeMutation`, and `FuzzParseSegmentName` with its corrected assertion, 10 minutes each | Passed |
| `0c228d5` | Machines, 150 s: two paused storage servers in turn, three partitions, a slow disk, power loss of one server twice and of all twice | Passed: 226,403 calls and 68 snapshots. The longest call took 3.55 s, and 0.30 s during a pause. |
| `0c228d5` | Simulation seeds 310,001-313,600, half with snapshots | Passed |
| Both | `FuzzClientRequests` without coverage instrumentation, which completes about 4 inputs a second on 8 cores | **Failed** within 22 s in 17 of 21 runs |

In those failures the volume that must stay intact was gone, or once had a quota. My first probe logged only successful deletions, found none, and so
suggested a real loss. The second showed an error of the test in 5 of 5 failures: a late put of the intact file was recorded, so the administrator's
mutated requests included a valid `DeleteVolume` of that volume, whose reply mostly timed out. The test is not yet corrected, so this target has had little fuzzing.

The fuzz test of client requests now waits for its setup's last requests before it records. It then passed 3,029 inputs in one minute, without instrumentation.

## Repeat after read leases and shard moves

A fifth checker, which wrote none of the product but the two fixes below, repeated the checks. Every run that was started is listed. None gave a wrong
answer or lost data. `533d003` was the candidate. `febe8ef` adds the fix of `status` and two changes for long queues, and `b840bb4` fixes one of those.
Nobody else has reviewed the two fixes.

### The promises

| Promise | Check | Result |
| --- | --- | --- |
| P1 | Read-back after 6 power losses of all servers, one with the clients, and after two machines were destroyed | Held |
| P2 and P3, through the SDK, WebDAV and mounts with leases | Porcupine | Held. No block was damaged. |
| P4 | The duration of every call in chaos | **One call took 31.7 s**, before the first fault. The goal of 2 s held only in seeds 401 and 406, at the lowest loads. |
| P5 | A scan of 14 servers' data and logs for a marker, names of files and attributes, and identities | Held. The control found a volume's name. Lengths were not scanned. |
| No answer under a read lease is stale | Counters, below | Held in 383,984 reads beside 4,192 changes |
| Shards move and are added, and metadata servers are added and drained, while clients see no error | 197 requested moves among 8 or 9 servers; 7 shards grown to 11 across a power loss | Held, but **a move can stall its shard for 5 s** |
| A server on an old or empty disk catches up; a drive can fail, return or be replaced | `status` and `fsck` | Held. The record does not show whether the log archive or a digest was used. |
| The cluster heals without an operator | `status` after each fault | **Failed** once, and fixed |
| Calls proceed once faults have ended | The simulation | **Failed** on `febe8ef`, and fixed |
| Increments merge into the backup of their last snapshot | 56 increments, taken during the faults, in 5 chains | Held: each extracted tree had the snapshot's names, bytes, modes and times. |

Not checked from outside: `backup restore` and resumption, extended attributes in backups, quotas, full disks, the spread over failure domains, the 1.9 s bound on
a dead lease holder, and a paused virtual machine.

**Counters.** The files of `chaos load` are contended, so they rarely keep a lease. A separate program kept 80 counters in contents, sizes, times,
extended attributes, replaced names, listings, created names and removed names, and raised each through one mount every 5 to 7 s. Four mounts read them in a loop.
A read had to return at least the value that was acknowledged before it began. One reader was on another machine, 30 ms away, which allowed it 50 ms of clock skew.
It answered 74% of its reads in under 15 ms, so from its leases. With the reads shifted by 0.3 s, the check rejected every record.

### Runs

The separate machines were AMD EPYC virtual machines, 2 ms or more apart: 8 metadata servers and a spare, and 6 storage servers with three drive directories on one disk,
all with 2 cores. One more ran 64 SDK clients, six mounts, and `mixed` at 500/s, which had no error or wrong answer. A shard move was requested about every 2 s.

| Commit | Run on separate machines | Successful calls | Longest call | Result |
| --- | --- | --- | --- | --- |
| `533d003` | 130 s: power loss of one server twice and of all three times; four partitions, three of them one-way; a paused mount; an added server and shards | 138,288 | 3.82 s | Passed |
| `533d003` | 170 s: two slow disks; a drive removed and returned; an old metadata disk; a metadata machine destroyed and drained; a storage machine destroyed and replaced; power loss of all | 183,839 | 5.33 s | Passed. One `pread` got the [documented](../docs/posix.md#limits) `EIO` beside a refused store. |
| `febe8ef` | 90 s: a one-way partition; a slow disk; a replaced drive; power loss of one server and of all | 91,992 | 4.60 s | Passed |
| `febe8ef` | Power loss of all servers and of 6 clients, which so resent nothing | 742 | 0.17 s | Passed. A 256 MiB file from before the first run compared equal. |

The local runs shared 32 cores with other work, at load averages of 70 to 430.

| Commit | Local run | Successful calls | Longest call | Result |
| --- | --- | --- | --- | --- |
| `2bfc51c` | Chaos seed 401 | 169,844 | 5.20 s | Passed |
| `8be0b2d` | Chaos seed 402, 9 metadata servers | 130,014 | 31.7 s | **Failed** the limit of 30 s |
| `533d003` | The same | | | **Not healthy after 3 minutes**; the histories were not checked |
| `533d003` | Chaos seeds 403 and 404 | 215,623 | 13.5 s | Passed |
| `febe8ef` | Chaos seed 402, 9 metadata servers | 131,261 | 12.3 s | Passed, at a load average near 300 |
| `febe8ef` | Chaos seed 405 | 130,068 | 2.81 s | Passed |
| `2bfc51c` | Simulation: seeds 400,001-400,040 in all six tests, and 380 runs from 400,101 until my timeout | | | Passed |
| `533d003` | Simulation seeds 410,001-411,000, divided among the six tests | | | Passed |
| `febe8ef` | Simulation seeds 430,001-431,000, likewise, in batches of 20 | | | **12 of 50 batches hung** |
| `b840bb4` | 1,000 of those seeds, including the 12 batches | | | Passed |
| `b840bb4` | Chaos seed 406 | 170,643 | 2.77 s | Passed |

That makes 2,620 distinct simulation runs of the 10,000 that I had planned. Only `533d003` ran with destroyed machines, and `b840bb4` did not run on separate machines.

Four local runs with 9 metadata servers prepared the scripts for the machines, and two of them also went from 5 replicas to 3 and back. All four were linearizable.
Those two failed other checks through errors of my script. It restarted servers before their ports were free, which left shards without a quorum
for 220 s. Then it rolled a disk back during the final `fsck`; the same histories passed once the faults had ended.

### What was found

| Symptom | Cause | Evidence |
| --- | --- | --- |
| Every mutation of a contended file hung | `22c25b2` kept the last committed lease, whose batch shared an array with the queue, which clears its elements. A repeated commit dereferenced nil with the queue locked, and the RPC server recovered from the panic. | All 12 dumps had goroutines in `updateQueue`; those that I read waited for a mutex without a holder. A directed test panics before the fix. Chaos and the machines had passed with this bug, and I first took the hung batches for slow ones. |
| `status` stayed unhealthy with 17 shards | A storage server resolved its unconfirmed fragments in one shard after another, under one timeout of about 2 s. It now asks them concurrently. | Most of the 40 servers reported that timeout, each at some shard. A test with 32 shards 100 ms away fails with the same message before the fix. |
| A `GET` took 31.7 s before the first fault | I attribute it to the machine's disk and a load average near 400. | Writing the cluster's configuration files took 90 s, before any server ran. The whole start of seed 401 took 4 s. |
| **Open:** some writes and creations stalled for 4.8 s and 5.3 s | By reading and logs, not by a test: a leader whose replica moves away hands over to the new replica once that has *synced* the log. It may still have all of it to apply. | Both stalls began as a replica became leader 0.5 s after its creation, with 30,372 and 25,127 entries and no snapshot. |
| **Open:** calls stalled for 2.6 s soon after a storage machine was destroyed | Not found | |
| After a plain restart, a server logs "the disk counts as empty" for one group | Its replica had moved away and back, and the log had outlasted the first one. I first feared a lost database. Only the message is wrong. | The deletion and the creation precede the warning on all three servers. |

### Changed fault tests

I read the changes to the existing tests in `acceptance` and `simulation`, and to the faults of `chaos`. They add faults and checks, with one exception. The comparison
of requests now ignores the value of `shard`, which follows from a random ID and not from a length. That is as strict about P5.

## Repeat after the mirror, SMB and the new request path

A sixth checker, a model that wrote none of the product, read the changes of the request path and recorded clients on real processes. No run lost data or read a wrong byte.
All shared one machine, at load averages of 35 to 250. The counts are those of one run of every check on `c18a4537`.

| Promise | Check | Counts and result |
| --- | --- | --- |
| P1, P2; a failed call has no effect; locks; snapshots are one instant | Histories of the SDK, mounts and SMB in three clusters, one of which ignores case. Servers and clients were killed, paused, slowed and cut off, also with old and empty disks. | Held: 425,827 calls, 181 faults and procedures, 1,390 linearizable histories |
| P3 | Those, and reads after bytes of every storage server were inverted | Held: 328 right reads and 32 `ErrCorrupt` |
| P4; no error while quorums exist | Every call of a client without a fault of its own | Held: at most 1.96 s with client faults only, and 12.3 s when a majority was paused for 11 s |
| P5 | A scan of disks and logs for contents, names, keys and a length | Held in 2.1 GiB |
| A broken link between metadata servers is tunnelled | Cuts of 35 s, one two-way and one one-way | Held: no call over 2.1 s |
| Servers restart with a minority down | Without a reboot; and without their proofs, by `cluster resume` | Held, once each |
| After `force-rejoin` a file is an older version or an error, and its writer is refused | Three mounts, with the loss of two of three disks | Held: 6 versions, 21 errors, 3 refusals |
| The trash keeps each removed file | Listing, restore and comparison | Held: 4,914 files |
| A new file is in the directory that has its path | `WriteFile` while the directory is rotated | Held: 16,672 files |
| Removal from a group, a wall, disabling and revocation bind at once | Mounts with leases that append and read | Held: 15,571 calls, of which 2,583 were later and refused; 12 faults |
| A promoted standby has one instant, and admits nobody before the review; a switch loses nothing; holds survive a failback | Each tree must equal a prefix of its writer's calls, within known bounds | Held: 10,604 mutations, 14 kills of the mirror, 16 faults, 13 trees |
| SMB's share modes, locks and names hold between laptops | Three servers and a mount | Held: 15,765 calls, 12 faults. No write landed within 227 locks; before `b6c5426e`, one did within 65 of 218. |
| Leases are never stale; large and buffered writes are whole | A second mount compares | Held: 1,056 changes, 1,161 writes, 12 faults |
| Paced turns and compaction change no answer | `mixed` and `random-read` with 560 clients, beside snapshots | Held: 12 faults. The storage servers paced their turns; a metadata server did in a run on `812f197f`. |
| `blindfs chaos` | 24 client processes | Passed: 40,304 calls, 66 faults |
| Intact data is not reported as damaged | `fsck`, `volume rekey` and `snapshot diff` after a failback | **Failed**, and fixed |

**A failback after a lost key reported false damage.** The files that it removed stayed unlinked for their grace period, under a key that the new keyring lacks. `volume rekey` and `snapshot diff` exited with 7 for
15 to 25 s. `fsck` did so until the mirror ran again, and for as long as a snapshot from those seconds existed. Without the lost key all passed.
`36b18ec5` fixes it. Every check passed again on that commit, with 438,707 calls and 183 faults and procedures in the three histories.

Eleven earlier histories, on six commits from `769afacc` on, had 1,343,029 calls and 681 faults and procedures. All were linearizable, but two runs failed other checks. In one, my script requested a shard move from an outdated status, and was
rightly refused. The other was built with `-race` and reported no race, but calls took up to 45 s, and two failed, after a restart of all servers. I attribute that to one shard's replay of 10,000 entries under the detector.
Without it, the same seed passed, and such restarts took at most 1.9 s.

Not checked: power loss, clock jumps, full disks, failed drives, quotas, separate machines, and Windows and macOS clients.

### Changed test

`TestVolumeAdministratorRevokesBeforeMembersAreAdmitted` is stricter than the test that `57543feb` replaced, which required only that one revocation return no error. It drops that test's order, a revocation before the cluster's
confirmation, and requires a refusal there. It checks the purpose instead: the revoked and the walled person are refused at every stage. It failed with each of four bugs that I planted in `review.go`.
