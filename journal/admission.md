# Keeping one workload from stalling the others

## Problem

On 85 servers, logins, an import or sequential writes delayed the main job by 8 to 24 s, and one contended lock stalled other volumes. Stage timers showed three
causes: memory that was held during a wait, FIFO logs that were bounded in bytes and not in time, and wake-ups of all waiters.

The figures of scripts are single runs on 6 cores of a 32-core VM whose load average from other work was 50 to 190. Only large ratios count. The others are on
the virtual clock. Nothing here was run at full size.

## Response memory

| Option | Decision |
| --- | --- |
| Smaller estimates, clipped to the file or keyring | No: it moves the limit per round, and needs a read before the admission. |
| A reservation in the context, which every linearizable read releases during its round | No: it covers all handlers, but is a [hidden argument](explicit-arguments.md). |
| **A handle, `rpc.ResponseMemory`, for the handlers that members call often** | Chosen. It reserves after the round. Before a further wait, the real size becomes request memory, which is shared fairly and refused instead of waited for. |

Administrative listings still reserve before their round, at most 128 MiB for each device. A lock update reserves nothing: its table is built during `Apply`, which
bounds the tables of one entry to 64 MiB. 400 concurrent listings with a round of 30 ms took 2.34 s, and now at most 0.15 s.

## Lock waiters

The shard cannot read locks, so it does not know which waiters a release frees.

| Option | Decision |
| --- | --- |
| Wake one, and pass the turn on after each refusal | No: each grant would walk the whole queue, a round trip at a time. |
| Wake one, and leave the rest to their timeout of 2 s | No: a waiter for other bytes, or one of 1,000 readers, would wait for that long. |
| Always reserve the file for the first waiter | No: each waiter whose caller has gone would stop all grants for 1 s. |
| **One for a release, two for a grant, and twice as many after each idle 20 ms plus four round trips** | Chosen. |

With clients 2 ms away, 30 contenders get 364 grants/s and 2,000 get 356. All 2,000 had the lock after 2,801 grants. Before, 150 got 23 grants in 15 s. A new request
can still overtake the queue, as in POSIX. After four refusals a waiter reserves the file. A client whose caller has gone tells the leader, because that
reservation would last for its full second.

[Reservations of inodes](contended-inodes.md) are now FIFO too. The objection to that, late copies of a request, is met by granting all requests of a session at once.

## Logs

`base/admission` keeps bulk work outside a log, and lets volumes, and the devices or sessions of each, take turns.

| Option for the limit | Decision |
| --- | --- |
| A constant | No: 128 name changes allow 1,280/s with rounds of 100 ms, and 8 MiB are 0.8 s of a slow disk. |
| The work that was completed in the last interval | No, by calculation: when a whole batch completes at once, that always exceeds the limit, which then only grows. |
| **Scaled by the ratio of a target to each latency** | Chosen. The target is a delay (5 ms for names, 50 ms for puts) plus twice the latency of the idle stage, so a long round or a slow sync costs no throughput. |

| Beside 2,400 creators, with the CPU saturated | Reads' median and p95, ms | Creations/s |
| --- | --- | --- |
| No limit | 56 and 203; 50 and 210 | 2,878; 2,797 |
| At least 128 changes | 54 and 192 | 2,296 |
| **At least 64** | 20 and 64; 27 and 75 | 1,730; 2,367 |

Beside two disks of 10 MiB/s, the longest small write fell from 16.4 to 0.27 s, with 84 and 89 MB/s of sequential writes. A first floor of 2 MiB of large puts let a small one
wait for two such batches, so it is one fragment. Large puts wait instead of being refused at once, because a refusal wastes an upload on a cluster that is merely busy.

## A restarted leader

Holding back forwarded requests during a redial would have delayed calls in a real partition, which `TestUnreachableLeaderGetsForwardedCalls` forbids. Several windows in a
row do not cure idle clients that redial one after another. So the leader subtracts four forwarded requests for each new connection. A first version counted accounts, which
forwarded requests open too, and so never noticed a partition: `TestLeaderCutOffFromClientsHandsOver` found that.

## Later

The limit for names now follows [the applier's delay](creation-cost.md#the-bound-on-unapplied-changes).
