# Fault runs before the first release

These runs checked the [promises](../docs/reliability.md) on builds up to the first release (7213ce6). They predate cached maps, forwarded
puts, the sticky combiner and snapshots, and `chaos` did not yet use mounts or WebDAV. [The promise check](promise-check.md),
[faults on separate machines](machine-faults.md) and [overload](overload.md) have the bugs that such runs found.

## Simulation

Of 10,000 simulation seeds, 9,999 passed, and none gave a wrong answer or lost data. The other found a call that timed out on a silent connection to a leader. Such calls are now
[forwarded](forwarding.md#seed-106507).

## Chaos

These runs used the defaults, on an otherwise idle VM with 32 AMD EPYC vCPUs. For the first 40 s, `blindfs bench --clients 64 --rate 1000 --data-size 64M` ran on the
same cluster, without an error or a wrong answer.

| Seed | Successful calls | Faults | Errors | Longest call | Longest while only clients failed | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 201 | 180,578 | 65 | 0 | 1.8 s | 0.7 s | passed |
| 202 | 175,728 | 64 | 0 | 1.4 s | 0.1 s | passed |
| 203 | 180,427 | 60 | 0 | 2.2 s | 1.0 s | passed |
| 204 | 173,878 | 63 | 0 | 1.9 s | 1.0 s | passed |
| 205 | 185,250 | 63 | 0 | 1.9 s | 0.2 s | passed |
| 206 | 194,520 | 72 | 0 | 1.7 s | 0.9 s | passed |

## Stalls at peak load

One otherwise idle VM with 32 AMD EPYC vCPUs ran `blindfs dev up` and `blindfs bench --timeline --clients 512 --data-size 256M --duration 33s`. A storage server and then
the leader of group 0 and of one shard were each paused for 3 s, killed and restarted. Each cell has the longest operation of three runs, in ms. No call failed and no answer was wrong.

| Fault | Closed loop, 18,200 to 24,300 mutations/s | Open loop at 75% of that | Goal |
| --- | --- | --- | --- |
| None | 129, 145, 118 | 69, **511**, 108 | |
| Storage server paused, and resumed | 172, 149, 210 | 106, **592**, 108 | 250 |
| Storage server killed, and restarted | 230, 205, 138 | 77, 114, 117 | 250 |
| Leader paused, and resumed | 1,117, 852, 1,158 | 1,002, 828, 983 | 2,000 |
| Leader killed, and restarted | 798, 717, 848 | 837, 673, 931 | 2,000 |

The open loop counts from the scheduled start. Its second run had a backlog before the first fault, which drained while the storage server was paused.

## Separate machines

These figures are from 5 metadata, 40 storage and 16 client virtual machines (AMD EPYC, of unequal speed, at least 2 ms apart). 7,020 clients of
`blindfs bench --timeline` offer 18,000 mutations/s, about half of the closed-loop peak, and 2,000 more offer 2,000 appends/s to one log. Latency runs from the
scheduled start. A slow disk does 10 operations and 1 MiB per second. Each fault was injected once. No call failed and no answer was wrong.

| Longest operation | No fault | Kill | Pause | Slow disk | Full disk | Return after the kill |
| --- | --- | --- | --- | --- | --- | --- |
| Storage server (goal 250 ms) | 0.23 to 0.74 s | 0.45 s | 0.47 s | | 0.47 s | 0.47 s |
| Metadata leader (goal 2 s) | | 1.5 s | 1.3 s | 1.7 s | | See below |

At this scale the longest operation exceeds 250 ms without a fault. In the [30-minute run](scale.md#the-second-30-minute-run), at 84% of the peak, the longest `mixed` operation took 0.5 s
when a storage server was destroyed, **2.3 s** after a leader was killed, and 1.4 s while it returned. The shared log fell up to 8.9 s behind during the return.
With 510 clients and 8 storage servers, a storage server that was killed, paused, partitioned or on a slow disk delayed no call beyond 198 ms, and a silently partitioned
leader none beyond 1.94 s.

Overload costs latency, not throughput. With 60,000 mutations/s offered, 33,000 to 37,500/s complete, and 26,000 to 30,500/s with one metadata server down, without errors.
The shared log then makes 200 to 1,200 appends/s, and slows down before the peak too.

The following tests ran on the cluster with 8 storage servers.

| Test | Result |
| --- | --- |
| Power loss of single servers (6 times) and of all (5 times) | Every byte read back; the longest call took 5.6 s. |
| A metadata and a storage machine destroyed, one of each added, and one drained | Healthy again; `chaos check` passed. |
| 3.5 million overwrites, with one server paused and then one on a slow disk | The rate held. Storage servers stayed near or below 1 GiB of memory, and metadata servers below 3 GiB. |

A cluster of 5 metadata and 7 storage virtual machines, with 4 and 2 cores each, ran two `chaos load`s of 64 clients and 3,000 `mixed` mutations/s for 5 minutes.
It went through four power losses of one server and two of all, four partitions (two of them one-way), two slow disks, and the destruction of a metadata and a
storage machine. In one load, client processes were killed 43 times and paused 17 times. All 810,388 successful calls were linearizable, and `fsck` found three
good copies of every block. Only two calls failed, with `ErrOutcomeUnknown`, in a process that was paused for longer than its session.

| Fault | Longest call of a client that was not paused |
| --- | --- |
| Power loss of one server, a partition of the servers, a slow disk or a destroyed machine | 1.3 s |
| Power loss of all servers, which were started again within 3 s | 3.8 s |

## Disk use and erasure

On one shared 32-core VM with four storage servers, `bench --workload small-write --data-size 512MiB --rate 2700` overwrites about
0.3 of the data every 10 s. One server was paused for 25 s. `du` peaked at 1.94 times the live replicas while it caught up. From 25 s after
its return it averaged 1.43, with a peak of 1.48. The ciphertext of a file that was truncated under this load had left all disks after 16 s.
[Storage format](../docs/storage-format.md#space) gives the bound for any rate.

## Speed on one machine

Commit `2414728`, on an idle VM with 32 AMD EPYC vCPUs. Cells list three runs. The relay then served all clients on loopback, and few elsewhere.

### The main job

`--workload mixed --clients 512`. Rates count mutations; one verified read runs for every two. The open loops use
`--duration 6s --data-size 1G`.

| Load | Mutations/s | p50 ms | p99 ms | Longest ms |
| --- | --- | --- | --- | --- |
| `--rate 10000` | as offered | 5.9 / 6.0 / 5.6 | 17 / 14 / 13 | 49 / 35 / 30 |
| `--rate 15000` | as offered | 9.1 / 6.7 / 7.7 | 33 / 20 / 23 | 77 / 52 / 52 |
| `--rate 20000` | as offered | 14 / 8.7 / 8.9 | 79 / 31 / 33 | 156 / 78 / 68 |
| `--rate 25000` | 22,398, then as offered | 183 / 11 / 11 | 774 / 53 / 94 | 1,252 / 131 / 193 |
| Closed loop, 60 s | 18,059 / 20,572 / 22,361 | 23 / 18 / 16 | 78 / 84 / 79 | 294 / 652 / 387 |
| Closed loop | 18,544 / 22,910 / 25,409 | 21 / 16 / 15 | 68 / 61 / 58 | 268 / 187 / 303 |
| Closed loop, tag `baseline`, alternating with the row above | 3,330 / 4,686 / 5,274 | 15 / 10 / 9.4 | 4,354 / 3,207 / 2,718 | 19,000 or more |

![p99 against the offered rate](mixed-latency.svg)

The closed loop is 4.8 to 5.6 times the baseline. **The goal of 40,000 mutations/s at a p99 of 20 ms is missed by a factor of
about three**: that p99 holds at 10,000, and ends below 15,000.

### Other workloads

The runs below the shared log use `--duration 3s --warmup 1s --data-size 1G`.

| Workload | Clients | Rate | p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| `shared-log --rate 20000 --duration 6s` (goal: p99 50 ms) | 2,000 | as offered | 10 / 8.7 / 7.0 | 56 / 42 / 32 |
| `shared-log --duration 4s` | 2,000 | 36,239 / 38,116 / 42,990 appends/s | 50 / 48 / 42 | 102 / 95 / 89 |
| `small-write` | 1 | 521 / 484 / 500 writes/s | 1.9 / 2.1 / 2.0 | 2.9 / 2.9 / 2.9 |
| `truncate` | 1 | 578 / 543 / 653 calls/s | 1.7 / 1.8 / 1.5 | 2.7 / 2.9 / 2.3 |
| `random-read` | 64 | 38,371 / 46,431 / 42,972 reads/s | 1.5 / 1.3 / 1.4 | 3.9 / 3.1 / 3.5 |
| `small-files` | 16 | 2,650 / 3,055 / 3,087 files/s | 6.0 / 5.2 / 5.1 | 8.8 / 7.9 / 7.6 |
| `sequential-write` | 4 | 287 / 335 / 341 MiB/s | 14 / 12 / 12 | 21 / 18 / 18 |
| `sequential-read` | 4 | 797 / 979 / 965 MiB/s | 4.9 / 3.9 / 4.0 | 8.0 / 6.9 / 6.8 |

No client of the shared log waited longer than 147 ms.

### Distance from the roofline

Adding up the measured costs of the cipher, the calls, the syncs and the index for one small write to a cached block gives 0.3 ms
of CPU time over all nodes, and 0.93 ms of latency.

| | Roofline | Measured | Includes, unlike the roofline |
| --- | --- | --- | --- |
| CPU per mutation | 0.3 ms | 0.85-1.03 ms | Half a read, fetching uncached blocks, garbage collection, the load generator |
| Latency of a lone write | 0.93 ms | 1.9-2.1 ms | Fetching the block |

The CPU time divides into clients 33%, metadata 43% and storage 24%. The profiles are flat.
The journal lists what was tried for [the machine](single-machine.md), [the transport](wakeups.md) and
[the metadata servers](metadata-speed.md).
