# Seeded simulation

## Problem

Each package had fault tests of its own, against simplified neighbors. Nothing ran clients, metadata and storage together under
overlapping faults, and a real-process run yields one schedule per minute and cannot drop unsynced writes.

## Design

`internal/verify/simulation` runs the production code in a `testing/synctest` bubble, on `simnet` and Pebble's crashable `MemFS`. Its package comment
says how each invariant is checked. A seed chooses 3 or 5 metadata servers, 3 or 4 storage servers, 3 to 5 clients, the relay's budget, and
2 to 9 draws from 20 kinds of fault. Faults overlap for 12 s of virtual time. A seed makes about 200 calls and costs about 0.9 CPU seconds.

A single-threaded scheduler would replay exactly, but needs every goroutine, Pebble's too, rewritten as a state machine. It was only reasoned
about. The price of the bubble is real: the failure of seed 2334 below did not recur in 240 replays.

- Timeouts and logs are shrunk (sessions 3 s, deletion delay 1 ms or 1 s, Raft log retention down to 4 KiB), so that expiry, garbage
  collection, trimming and snapshots happen within a run.
- Log syncs take 1 or 10 ms. With instant syncs, a crash never finds an unsynced record.
- Clients start their calls together, every 400 ms, on one file. That gives races at a low call rate.
- The tolerated disk losses are a minority of metadata servers at a time, and one storage server per run.

## Bugs found

| Seed | Symptom | Cause | Regression test |
|-|-|-|-|
| 1 | An orphan stayed after all files were deleted | Its age counted from a stored wall-clock time that was a year ahead. A segment's garbage age had the same fault. A time in the future now counts as expired for orphans, and restarts the age of a segment. | `TestClockJumpDoesNotDelayGarbageCollection` |
| 688 | A read reported missing data, though nothing was lost | The session expired between a pinned lookup and the fetch, and the blocks were collected. The client now looks the pin up again, and reports the expired session. | `TestReadUnderLostPinReportsNoDataLoss` |
| 2334 | One replica kept one deleted block | A block was resolved as referenced, deleted through the feed, and put again; the old answer then confirmed the copy, which stayed until the daily reconciliation. An answer that a deletion has overtaken is now dropped. | `TestStaleResolutionDoesNotConfirmLateCopy` |

The third cause came from reading the code. Its test shows the same symptom without the fix, but nothing proves that seed 2334 took that path.
The seed numbers belong to the fault mix of that time. No run lost acknowledged data or returned wrong bytes.

With the three fixes, seeds 1 to 10,000 all passed in one run: 16 minutes in 11 processes on a busy machine, on commit 3942d7a plus the
third fix and the simulation of b50bd31. They made 1,531,965 successful file calls, 68,457 failed ones, 79,705 with an unknown outcome, and 280,009 directory calls.
Seeds 10,001 to 10,400 passed on the later commit af921c3.

## A timeout behind a stalled combiner

Seeds 302638 and 304057 sometimes failed with "no progress after healing": a `Submit` times out. I suspected a lost wakeup in the file's queue. Goroutine dumps of nine failures showed a delay instead:

1. A fault delays half of one client's frames by up to 3 s. Its repair affects only later frames, so delayed ones are still in transit when the final check starts, 27 to 51 ms after healing.
2. The combiner waits for such a frame: in a session renewal (5 dumps), in `AwaitBatch` (2) or in `Commit` (2). Its lease renewals overtake that frame, so it keeps the lease, as it then could for 5 s without progress.
3. A client with a timeout of 2 s waits behind it, and fails 2.1 to 2.5 s after healing. No client with a timeout of 30 s failed.

In the two request traces that I read, commits resumed by themselves 2.1 and 2.6 s after healing.

| Seed 304057 on bd25f05 | Failures in 360 replays |
|-|-|
| Unchanged | 22 |
| Metadata requests are resent after 1 s, as before 8e8f170 | 12 |
| Healing also delivers the frames in transit | 0 |

Seed 302638 passed 160 replays in each variant, so the table says nothing about it. It failed with request tracing, and gave three of the nine dumps.

The first verdict was that the test is wrong, because its check starts before the fault has ended. A second reading disagreed. The client that timed out had no fault, and
waited over 2 s for one that had. Only the simulated network lets frames overtake each other, but a one-way partition or unreachable storage has the same effect. So the system was changed, and the check was not.

| Option | Verdict |
|-|-|
| A `leaseProgressTimeout` below 1 s | It starves slow clients: `TestSlowUploadKeepsItsLease` and `TestSlowDownloadKeepsItsLease` each fail without their exception below. |
| Report every renewed lease as progress | Reasoned: clients would wait past their timeout behind combiners that reach no storage server. |
| Suspend lease renewals during a session renewal | Reasoned: it covers only 5 of the 9 dumps. |
| **Renew for 600 ms and four round trips, and longer only while a grant arrives or storage servers answer** | Built. |

| `TestStalledCombinerDelaysOthersBriefly`: the wait of writers 30 ms away | Renewals for 5 s | Now, longest of 12 runs |
|-|-|-|
| One of the combiner's frames is delayed | 5.8 s | 1.60 s |
| The leader's replies are blocked | 4.0 s | 1.60 s |
| Storage is unreachable, and the combiner has two mutations of its own | 11.8 s | 1.69 s |

Seed 304057 failed 13 of 180 replays before the change, and none of 180 after it. Seed 302638 passed 60, and seeds 500,001 to 500,600 passed.

Three drafts were wrong:

- **The round trip came from pings.** That estimate rises slowly, so a sudden overload ended leases (`TestSlowCombinersKeepTheirLeases`). The lease now times its own newest renewal.
- **Each mutation of a client without storage cost a lease**, 3.5 s for two. Its mutations of that file now wait until the stalled attempt ends.
- **Its lease was left to expire.** Noticing silent storage takes about 1 s, so the others waited 2.19 s. It now releases the lease, if the leader answers.

Three limits remain, all from reading the code:

- Storage servers that answer pings count as working. A combiner whose puts alone are delayed keeps its lease for 5 s, so the simulated network could still fail the check that way.
- So does a stalled combiner whose client receives 16 KiB/s from the leader for other calls.
- A waiting `Submit` reports progress only after 8 s, so a client with a shorter timeout can time out in a queue that advances.

## Planted bugs

Each was applied alone with `go test -overlay`, and seeds ran from 1 until one failed. The first mix started faults at uniform times, which
mostly fell between the clients' bursts. The second starts them during a burst, and adds sequences that aim at one mechanism: slow or failing
syncs before a power loss, and a lost metadata disk beside lagging servers. A dash means not run, or stopped without a result.

| Planted bug | First mix | Second mix | Caught by |
|-|-|-|-|
| The commit check ignores the read set | seed 1 | - | linearizability |
| The commit check ignores the edge's write ID | 1 | - | an unexpected error |
| A commit records no outcome | 1 | - | orphans |
| Garbage collection ignores pending operations | 3 | - | missing data |
| Garbage collection ignores pins | 1 | - | linearizability |
| A put needs one copy | 3 | - | I7 |
| Log writes are not synced | - | 1 | corrupt data |
| A failed sync is acknowledged | 50 | 62 | fsck |
| Raft messages leave before the sync | 41 | 3 | linearizability |
| A restarted server votes at once | - | 4 | two leaders in a term |
| A rejoin sets no vote floor | - | 13 | a file without contents |
| Lookups read the local replica | 14 | 47 | linearizability |
| A batch may hold a finished operation | **not in 100** | - | only `TestTrapCombinedBatchWithFinishedOperation` |
| An abort is not recorded | **not in 100** | - | only `TestAbort`, `TestResolvedFragmentCannotCommit` |
| Commits ignore the placement fence | - | **not in 150** | only `TestFences`, `TestCommitDelayedPastMove` |

The likely reasons for the misses: a batch with an applied operation nearly always fails the read set too; the workload's aborts follow
timeouts, whose outcome is unknown either way; and the fence matters only if both servers of a put leave the group before its commit. Draining
three servers at once did not reach that in 150 seeds either, so it became a scripted test.

## Scripted failures

`TestTruncateInterruptedAtEveryStep` stops the client after each of its frames: with a cached block, without one, and as a combiner; relayed
and direct; killed, paused past its lease, and paused past its session. That is 1 to 10 steps per case and 78 in all. Every history was
linearizable, and no other writer waited more than 2 s. The first version of the combiner case never combined anything, which an assertion on
the commits showed.

## Not simulated

- A process crash that leaves unsynced data in the page cache for a later power loss: every crash here is a power loss.
- Failed or slow syncs of Pebble's files, and flipped bits.
- A pause holds a host's frames, but its timers keep running.
- Queues never fill, so I9 is checked only for leaks.
