# Restart with a majority

## Problem

A [survey](raft-rejoin.md) needs every holder. With one of three sites lost, one clean restart of a survivor stopped all service. Stopping five servers and starting four gave
no service until the fifth started.

## What cannot be had

Stop A, B and C cleanly. If A and B may resume, so may A and C. Let A and B commit X, restore A's disk, and start A and C: they see exactly the second case, and lose X.
So the proof needs state that a restore cannot bring back, outside those two servers' disks. If witnesses keep it on disk, restoring one whole site gives the same loss, which the
complete survey survives. Hence witnesses keep it in memory, and a reboot of most machines needs the operator even after clean stops.

## Options

All but the last were rejected by reasoning.

| Option | Why not |
|-|-|
| A stop record on the disk alone | A copy from an earlier stop has one too. |
| A counter in the machine's runtime directory alone | It misses clean reboots, and a server that has run on another machine meanwhile. |
| Every incarnation registers with a majority of the storage servers before it votes | Ordinary rejoins would then depend on the storage servers, which need the metadata servers to change their addresses. |
| Peers record incarnations in the Raft log | Random incarnations have no order, so the sets grow for ever, and the peers' disks can be old too. |
| **One value per witness, in memory, replaced by compare-and-swap** | Chosen. Rejoins invalidate it at the peers that they need anyway, and only a resumption needs the storage servers. |

`consensus/continuity.go` states the rule. A leader relays a learner's claim to its quorum before the barrier, which adds one round trip to a rejoin. The counter costs one
store into a mapped page for each log record.

A resumed server takes no vote floor. With one, a running server that has the longest log but no proof would block every election. A group that is moving does not resume,
because the quorums of its intermediate configurations are unknown. The first version let an attestation cover moves, and lost commits although no disk was restored: a server to
which the shard moved back had deleted its log, took no floor, and elected a lagging server by that one's obsolete configuration. The model had only one move, so it could not show that.
`RETURNING` in the model now moves a group away and back, and loses a commit without the rule, both with two empty replicas and with an empty and a lagging one. A move can
also end before the returning server has synced its copy, so a replica counts only if its own log has the present assignment. Two moves in the model show no loss without that second condition. A forced rejoin revokes the storage servers' values, or the servers that it left out could resume on their own.

## Model checking

`model/resume.pml` checks that a server which resumes has all that it ever acknowledged. `rejoin.pml` with `RESUMING` checks that such a server may vote beside others that rejoin.

| Model | States | Result |
|-|-|-|
| 2 peers, 3 storage witnesses, 3 incarnations | 8,006,208 | Holds |
| 4 peers, 1 storage witness | 9,352,897 | Holds |
| Raft with 3 servers, 2 restarts | 4,387,206 | Holds |
| Raft with 5 servers, 2 rollbacks | 11,976,039 | Holds |

Without any one of eight safeguards the property fails. The model leaves out changes of the set of witnesses.

## Measured

Three metadata servers as processes, under `mixed` at 2,000 mutations/s on a busy machine. All three are stopped and two are started; the time is that of a `put` after the start.

| End of the processes | Before | After |
|-|-|-|
| `SIGTERM` | No service | 0.26 s |
| `SIGKILL` | No service | 0.57 s |
| `SIGKILL`, and the runtime directory erased | No service | None until `cluster resume`, which took 0.41 s |

The benchmark had no error and no wrong answer.
