# The tail latency of `mixed`

## Problem

The main job's number is the offered rate at a p99 of 20 ms, in steady state. It was below 8,000/s, although the closed loop did 20,000/s and a lone write took 2 ms.
No entry said where that time went, or why a third of the CPUs stayed idle.

## Result

**The target of 30,000/s is missed.** The highest steady rate with a p99 below 20 ms is 8,000/s, in one run. 14,000/s was held in three of four runs, where its p99 had been 1,100 ms.
The rows are from five VMs, whose hosts differed more than the builds, and did not alternate with the earlier code.

| Steady | Offered | p50 ms | p99 ms | Device MB/s |
| --- | --- | --- | --- | --- |
| Before | 14,000, of which 13,000 completed | 197 | 1,098 | 719 |
| The first two changes of compaction; `bench` with 32 processors | 10,000 | 17 | 335 | 613 |
| The same with 12, and one collection in `bench` | 14,000 | 11 | 149 | 735 |
| The same without that collection, the hold and the batches of forwards | 14,000 | 9.4 | 30 | 718 |
| Nearly all changes, and huge pages | 14,000 | 9.5 | 62 | 716 |
| All changes, with 16 uncommitted entries | 12,500 | 12 | 74 | 730 |
| The same | 9,000 | 10 | 48 | 577 |
| **Final**, with huge pages | 6,000 | 5.4 | 14.8 | 344 |
| The same | 8,000 | 5.5 | 15.2 | 543 |
| The same; the p99 was 21 to 32 for 7 s, until the syncs slowed | 14,000, of which 13,300 completed | 12 | 448 | 678 |

No steady run wrote over 735 MB/s, although the disk takes 2,400 for one second. So the host probably limits the sustained rate, which I did not test directly, and bytes are the next thing to save:
up to 13,000/s, the promise of 1.5 times the data still makes compaction copy more than is put. Smaller windows of copies, of 128 KiB, gave a p99 of 185 ms in one run at 12,500/s.

**Recovery from overload within 10 s is not shown.** Beside 5,000/s from 256 clients, 512 more ran a closed loop for 30 s, and completed 11,300/s. That is twice the capacity, not three times. No operation failed.
The first group's p99 was 33 to 177 ms in the next 13 s, and 15 to 29 after that, except for one second. The host was busy, and seconds before the overload had 11 to 230.

## Method

A throwaway build had histograms around each operation, call, executor turn, log write and Raft proposal, and an environment variable for each option. I also read Go's execution
traces, and the kernel's block and scheduler events. The machine was an otherwise idle VM with 32 AMD EPYC vCPUs and one virtio disk, with `dev up` and 512 clients.
**A figure is one run unless several are shown.** Two runs of one build differ by up to a third in p99, and by more when the host takes CPU time away. "Short" runs last 3 to 5 s on a new
cluster with 256 or 512 MiB, and see no compaction. "Steady" runs have the default 2 GiB, and last 10 to 12 s after at least 20 s.

## Where the time went

p50 / p99 in ms, before any change:

| | Lone write | 16,000/s, short | Closed loop, short | 14,000/s, steady (not held) |
| --- | --- | --- | --- | --- |
| Wait in `bench` | | 0.1 / 12 | | 121 / 733 |
| Write | 1.9 / 2.7 | 11 / 28 | 20 / 53 | 30 / 69 |
| Append | | 14 / 37 | 30 / 70 | |
| Truncate | | 19 / 49 | 37 / 86 | |
| Read | | 3.5 / 13 | 6.6 / 20 | |
| Get, at the client | 0.17 / 0.33 | 0.54 / 7.6 | 1.2 / 13 | 0.6 / 6.6 |
| Put, at the client | 0.82 / 1.3 | 4.1 / 12 | 8.1 / 21 | 12 / 32 |
| Commit, at the client | 0.88 / 1.4 | 5.3 / 16 | 10 / 23 | 16 / 37 |
| A storage server's `fdatasync` | 0.31 / 0.62 | 1.0 / 3.8 | 1.6 / 7.1 | 4.7 / 16 |
| Raft's `fdatasync` | 0.24 / 0.51 | 0.77 / 2.9 | 1.1 / 5.0 | 4.1 / 15 |
| From a storage sync to its callbacks | 0.03 / 0.15 | 0.08 / 2.7 | 0.16 / 4.7 | |

The causes, largest first:

1. **Compaction saturated the disk.** Runs under 25 s never showed it. Between about 6,000 and 16,000/s, the superseded blocks that awaited deletion left only the least garbage, a tenth. Compaction then
   copied 390 MB/s at 13,000/s, and three times the puts at the same ratio of rate to data with 1 GiB.
2. **The disk is one serial queue.** Nine appenders get 5,000 to 6,000 flushes/s from it, and a sync costs about 45 µs plus its bytes at 2.5 GB/s. A new file takes a third to two thirds of a recycled one's rate.
   All nine logs are always busy from about 5,000/s on, so a durable step takes one and a half rounds of that queue at any rate. Flushes take 20% of the device's time, and 13 to 18% goes to inodes: this
   ext4 has no journal, so `fdatasync` writes each new modification time.
3. **Each collection in `bench`** takes 140 to 200 ms, and lifts that second's p99 from 20 to between 60 and 200 ms. All clients share one heap.
4. **The guest's scheduler queues threads beside idle CPUs.** In 1.5 s at 16,000/s, 491 wakeups waited over 1.5 ms behind another thread of the cluster, while 11 CPUs were idle on average. Its command line
   has `sched_vcpu_pack=15`. With 32 processors, the threads of `bench` waited 600 µs per mutation, and with 10 only 50.
5. **Deliberate waits**: Raft's hold, its limit of two uncommitted entries, and the batches of forwards.

The servers' own collections and mutexes were under a tenth of the executors' stalls of over 1.5 ms. Appends and truncates are 15% of the mutations, and 1.3 to 1.8 times as slow as a write at both percentiles.

**The idle CPUs.** In the closed loop, a storage server's one executor is busy 75% of the time on average, and the disk always. Each put passes executors four times and waits for the disk once, so the 512 calls wait
in those queues. On tmpfs the rate was 22,300/s against 20,400 to 24,100, with 9 CPUs idle, so the disk alone is not the limit. Cause 4 adds to it. I did not remove the idle time.

## Compaction

A throwaway model had the benchmark's distribution, 1 GiB and segments of 16 MiB. c is the fraction of the data that is put in 10 s; with 2 GiB, 11,000/s is a third. Log bytes per byte put:

| c, log size over data | As it was | A second log for copies | Deletion after 2.5 s | Both | Superseded blocks are never copied | That and a second log |
| --- | --- | --- | --- | --- | --- | --- |
| 0.05, 1.38 | 2.62 | 2.14 | 2.58 | 2.09 | 2.55 | 2.04 |
| 0.24, 1.33 | 3.07 | 3.10 | 2.56 | 2.48 | 2.35 | 2.18 |
| 0.33, 1.35 | 3.44 | 3.44 | 2.59 | 2.47 | 2.32 | 2.10 |
| 0.45, 1.80 | 1.74 | 1.66 | 1.62 | 1.51 | 1.55 | 1.47 |
| 0.90, 2.50 | 1.43 | 1.41 | 1.34 | 1.30 | 1.28 | 1.24 |

I had expected the second log to be the remedy. At the benchmark's rates it gains almost nothing, and the deletion delay is what costs.

| Change | Why |
| --- | --- |
| Beyond 1/64 of the data and 16 MiB, superseded blocks wait 0.5 s instead of 5 | It gets nearly the gain of never copying them, without a mark per block that a recovery must cancel. A slower reader pins, as it always has. |
| Above c = 1/3, each further byte put allows four of garbage, up to 10 s of puts | The old policy fought for a ratio that it does not promise up to c = 0.47, and then jumped to rounds of 10 s. |
| Spares stay while the log is within its planned peak | They expired after one round, which can be 0.5 s, and the puts went to new files. |
| A short round does not seal the active segment for an erasure that has time | Each seal truncated a recycled file. |

The first two together, steady at 14,000/s: copies fell from 390 MB/s to about the rate of the puts (260 MB/s), the median `fdatasync` from 4.7 to 0.77 ms, and the rate was held. I did not time the other two alone.

**The second log is not built, so the goal of 2.5 device bytes per byte put is missed again.** At low rates the model promises 18%, which would make 3.8 about 3.2. Replay requires the index to reflect the log in order:
a segment of copies that is replayed although the checkpoint has it queues its own live blocks for erasure, and one that is not replayed is lost if a full disk removes its sources without a checkpoint. Inserting finished
files of copies at the log's next rotation would keep both invariants.

## Waits

Short, at 15,000/s, two runs each:

| Option | p50 ms | p99 ms | Metadata CPU µs |
| --- | --- | --- | --- |
| Before | 8.35 / 8.14 | 49 / 32 | 287 / 287 |
| Forwards are not batched | 8.55 / 7.59 | 35 / 34 | 286 / 283 |
| 16 uncommitted entries instead of 2 | 8.49 / 7.15 | 41 / 39 | 298 / 297 |
| No hold | 8.02 / 7.46 | 36 / 35 | 293 / 296 |
| **All three**, as in the rows below | 7.34 / 6.21 | 32 / 26 | 318 / 317 |
| 12 and 8 processors for the same executors | 7.16 / 6.46 | 26 / 35 | 317 / 329 |
| That, and time slices of 100 µs | 7.52 / 6.51 | 28 / 26 | 328 / 324 |
| That many processors, with 4 and 2 executors | 8.51 / 6.88 | 46 / 30 | 320 / 327 |
| `Gosched` before an executor sleeps | 8.54 / 7.54 | 35 / 40 | 336 / 334 |

**The limit is now 4.** In the closed loop, 16 gave the rate of 2 (19,900 and 19,800/s) for 298 µs of metadata CPU time instead of 251. `BenchmarkCluster` with 16 / 128 / 2,048 commits in flight had medians of
11,700 / 60,700 / 206,000 per second with a limit of 2, 12,500 / 71,400 / 291,000 with 4, and 7,900 / 55,300 / 212,000 with 16 (three alternating runs on a busy machine). Only the final rows above have 4.

Not kept, with the p50 / p99 of two runs against 9.9 / 31 and 6.4 / 37: time slices of 100 µs for the executors alone (8.1 / 42 and 6.8 / 30), and sending entries to both followers at once (6.7 / 31 and 6.1 / 29).

Pinning the servers and the clients to separate CPUs gave a p99 of 19 ms twice at 16,000/s, against 27 to 110 without. A later series on a busy host did not confirm that, and the long waits behind other threads
remained. Several clusters on one machine would also take the same CPUs, so `dev up` pins nothing.

## The load generator

At 12,000/s with a collection every 3 to 4 s:

| Setting | p99 ms | Client CPU µs |
| --- | --- | --- |
| 12 processors | 64 | 565 |
| 12, and collections that start early, so that no goroutine assists | 62 | 542 |
| 16, the same | 41 | 583 |
| 32, the same | 44 | 677 |

I had blamed the assists. Without them a collection is as harmful, and the heap profile is flat. So `bench` collects a quarter as often, and takes 3/8 of the CPUs beside local servers. The SDK's calls are unchanged.
Real clients have a heap each, but this **is a change of the measurement**: a comparison with an earlier release must set `GOGC=1600` and `GOMAXPROCS` for its `bench`.

`random-read` with 64 clients made 56,400/s with 12 processors, and 49,600 with 32.

## The lone write

It is unchanged at 1.9 ms, so halving it is missed. Two syncs take 0.55 ms, because the three copies share the disk's queue; one alone takes 0.11. The rest is eight to ten messages and four handoffs between goroutines,
each of which wakes an idle vCPU. Half would need one durable step fewer, or spinning threads.
