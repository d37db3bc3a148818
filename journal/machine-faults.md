# Faults on separate machines

`kill -9` keeps the page cache, and loopback never drops a packet. This entry records power loss, partitions, slow disks and
lost machines on virtual machines, with the local full-disk, erasure and nonce checks.

## Method

Five metadata machines (8 cores), eight storage machines (4 cores) and three client machines (8 cores), all AMD EPYC. Traffic
runs through tunnels that use the machines' own cores, with a round trip of at least 3 ms. The same hashing job took 0.9 s on
the fastest metadata machine and 1.6 s on the slowest. Settings are the defaults.

Each client machine runs `blindfs bench --clients 170 --timeline`. The closed-loop peak of `mixed` was 11,800 mutations/s
before the relay and 12,400 with it, one run each. Fault runs offer about 8,250/s in an open loop, so latency includes the
backlog that a stall leaves. A "slow disk" is capped at 10 operations and 1 MiB per second. Each cell is one injection.

## Longest operation

| Fault | Before the relay (50d5227) | With the relay and the fixes below | Goal |
| --- | --- | --- | --- |
| Storage: kill | 167 ms | under 150 ms | 250 ms |
| Storage: pause | **311 ms** | 198 ms | 250 ms |
| Storage: silent partition | **270 ms** | under 150 ms | 250 ms |
| Storage: one-way partition | 159 and 197 ms | under 150 ms | 250 ms |
| Storage: slow disk | 241 ms | 158 ms | 250 ms |
| Shard leader: kill | 1.36 s | 0.78 s | 2 s |
| Shard leader: pause | 1.57 s | 1.55 s | 2 s |
| Shard leader: silent partition | 1.48 s | 1.94 s | 2 s |
| Shard leader: one-way partition | 1.11 and 1.03 s | not run | 2 s |
| Shard leader: slow disk | 0.72 s | **7.2 s** | 2 s |
| Leader of the cluster group: pause | 168 ms | not run | 2 s |

Neither run had an error or a wrong answer. In the first, the two storage misses each appeared on one client machine only, and
one machine reached 275 ms with no fault in force.

**The 7.2 s is not fully explained** (see "Follow-up on one machine"). The leader gave up its shard 1.8 s after the cap began, as designed. The shard went to one of the two
slowest machines, and the backlog then grew by about 0.45 s per second until the shard moved back. A repeat fell behind from its
first second, before any fault, and reached 8.4 s, so by then 8,250/s was the cluster's limit and not 70% of it. My guess is
that the relay saturates a slow leader and is never shed: its budget of 16,000 requests/s is not reached, and a loaded round trip of
5 ms makes clients count as distant. The run without the relay that would have tested this failed, because I put `relay_rate` in
the wrong table of `server.toml`.

## Power loss

One run of 135 s cut the power of three single metadata servers, three single storage servers, and four times of all thirteen.
The two roles went down 0.7 to 1.2 s apart, in both orders. Of 1,115,086 mutations none failed, and every byte read back. The longest
took 5.6 s, of which about 2 s passed before the servers were started. `fsck` found three good copies of 60,674 blocks; it ran
while the benchmark deleted its files, so that is only part of the data.

An earlier attempt ran clients with the relay against servers without it. Writes failed with `permission denied`, and I discarded it.

## Lost machines, adding and draining

One run of 215 s, with 6,900 mutations/s on 9 GiB of replicas and `blindfs chaos load` beside it:

| Time | Event | Result |
| --- | --- | --- |
| 4 s | A storage machine is destroyed | No operation above 150 ms |
| 15 s | A metadata machine is destroyed, and replaced with `cluster replace-meta` 10 s later | 854 ms; the new server later led its shard |
| 42 s | The metadata servers are split 2 to 3 for 8 s | 1.02 s |
| 110 s | A storage server is added; the lost one, then a live one, are drained | No operation above 150 ms |
| 130 s | All servers lose power during the moves | 4.5 s; healthy at 169 s |

There were no errors or wrong answers in 1,483,496 mutations. `chaos check` passed on 64,459 calls. The lost server had not been
evicted 100 s after its loss: the eviction delay starts again when the cluster group changes its leader.

## Rewrites with a slow storage server

`small-write` made 3.48 million overwrites at 8,700/s on 13.6 GiB of replicas. One server was paused for 110 s, and then another
had a slow disk for 110 s. Both were evicted after about a minute. The rate held in every 5 s window, without errors.

| Resident memory (MiB) | Start | End of the pause | End of the slow disk | End |
| --- | --- | --- | --- | --- |
| Metadata server | 1,109-1,485 | 2,259-2,551 | 2,474-2,887 | 2,628-2,928 |
| Healthy storage server | 446-602 | 501-567 | 576-849 | 654-875 |
| Server with the slow disk | 494 | 567 | 960 | 774 |
| 170 clients, after the prefill | 854-863 | 973-1,004 | 1,101-1,141 | 1,187-1,218 |

The clients' memory was still growing by about 0.5 MiB/s at the end, with or without a fault. I did not find out why.

The cluster was healthy 101 s after the second server returned. With the load still running, `du` stayed at **1.72 times** the live
replicas, above the goal of 1.5. Compaction tolerates a quarter of the live data, and deleted blocks wait for the deletion delay and
the next rounds, which is much beside so little data. The benchmark deletes its files when it ends, so I measured the idle case on one
machine: after 50 s of 3,000 rewrites/s with a paused server, `du` fell from 3.1 to 1.27 times within 21 s of its return.

## Bugs and fixes

1. **A storage server with a hung disk stayed up**, because heartbeats do not touch the disk. It now reports a put that is older
   than 5 s, and such a heartbeat does not count. With a slow disk it was marked down after 8 s, evicted 60 s later, and up again 1 s
   after the cap ended. I only reasoned about exiting instead: a stall of all disks would then need an operator. A disk that is slow but
   catches up once it is empty can be evicted repeatedly.
2. **Re-replication delayed clients**, by up to 378 and 557 ms about 5 s after each eviction. Up to 32 fetches of 1 MiB could queue
   ahead of a put, and the bound is now 4 MiB. The next repair had no operation above 150 ms, but it had less load and data, so that does
   not prove the cause.
3. **Metadata servers had no space reserve.** They stop when their disk is full, and then nothing can be deleted. Commits other than
   truncates now fail with `NoSpace` once no quorum has 1 GiB (or 1/16 of the disk) free. Checking only the leader's disk would have let
   one full disk refuse a shard's writes. Changes to directories are not refused. Only a simulated disk has tested this.
4. **`status` showed storage servers with full disks as down**, because it listed the index, which waits for space. They now report
   `its disk is full`. `TestStatusReportsFullDisk` covers it.

## Full disks

These ran on one machine, with all servers on one tmpfs, before fixes 3 and 4. The run on separate machines failed with the
configuration mistake above.

- Filled by clients: `put` and `append` gave `ENOSPC`, and the files read back intact. `truncate` and `rm` worked, and writes resumed
  8 s later. After another program had taken the rest, `truncate` and `rm` still succeeded.
- Kept full by another program for 8 s under load, twice: writes failed with `ENOSPC`, and calls took up to 8.5 s. In one run all
  metadata servers exited and had to be started again. Both had no wrong answer and a clean `fsck`.

## Erasure

On one machine under light load, I took 32 bytes of ciphertext from each fragment of two 8 MiB files, truncated one to 1 MiB, deleted the
other and searched every server file. The 45 copies that were cut had gone after 37 s; the stated time is one minute after the
deletion is applied. The three copies of the remaining fragment were still found.

## Nonces

`go test ./internal/client/session -run StoredNonces -seals 10000000 -timeout 0` rewrites the same blocks of one file with the same plaintext,
on the simulated network and disks. It reads each fragment back from a storage server, whether or not it was committed.
It found **no repeated nonce in 10,000,884 distinct seals**, across 697 client crashes, 11,143 repeated puts and 697 cloned sessions, in
407 s and 4.6 GiB of memory. The control rolls the random generator back, and the audit finds all 64 repeats.

The clone shares the session, slots, sequence number and keys, but not the kernel's generator. A restored image whose kernel does
not reseed would repeat nonces, as the control does.

## Follow-up on one machine

These ran on a shared 32-core VM or on the virtual clock. None was repeated on separate machines. Each fix has a test that fails without it.
[Garbage under steady overwrites](steady-garbage.md) explains the 1.72.

### The slow metadata disk

I could not reproduce 7.2 s. On the virtual clock, with five servers, a leader whose syncs took 0.3 to 3 s delayed no write or stat
by more than 0.55 s, because its followers form the quorum. That also speaks against reads on a lagging follower, but the
simulation has no CPU limit, and delays only the log's syncs.

It did show another fault. A server counted as healthy unless a write was 1 s old, so the slow one claimed its shard back every
3 s. Raft accepts no proposal during a transfer, which waits for the slow disk. With 450 ms syncs, six attempts in 40 s stalled calls for
340 to 540 ms each. That takes up to a sixth of a shard's time, and may have fed the backlog. A preferred leader now writes a record
first, and takes over only if that is synced within 200 ms. No call in the same run then exceeded 200 ms. The cost is that leaders
stay unbalanced while every disk is that slow.

Clients now judge their distance by the shortest round trip, so load no longer forces the relay on them. The relay's budget is still
a fixed rate, and does not shrink on a machine that is saturated below it.

### Full disks

All servers shared a 1.5 GiB tmpfs, under 1,000 writes/s.

- **The metadata servers exited** when a Raft log had to grow. The log now keeps space allocated after its tail and in a spare segment,
  and other writes wait for space. With a program that retried every 2 ms for 10 s, all three exited before the change (one run), and none
  after it (seven runs). `rm` took under 60 ms. I rejected a ballast file without trying it, since that program takes whatever is released.
- **The 8.5 s came from the benchmark.** It paused 100 ms after each error, and an open loop counts the resulting backlog as latency.
  Without the pause, the longest call fell from 9.4 s to 22-31 ms.
- **Compaction used up the storage servers' ballast.** It always started on one segment, whether or not that fitted. So `truncate` failed
  with `ENOSPC` even when the other program had stopped at its first error. With segments that do not fit skipped, it succeeded, but in one
  of two runs the disk was again at 0 bytes 8 s later, probably because four servers each copied half of what was left. With an
  eighth, `truncate` succeeded in four of four runs, and 130 to 200 MiB were free within 20 s.
- A program that keeps retrying also takes the ballast. `truncate` then fails with `ENOSPC` (two of three runs with all fixes), and `rm` succeeds but its
  space cannot be freed until a checkpoint fits. Handing the ballast's blocks to the log by a rename would help the first; I did not build it.
- In the last four runs the cluster became healthy once the other program's file was removed, and `fsck` found three good copies of every block.

### The clients' memory

It is the benchmark's verifier. I took heap profiles after a collection, 60 and 150 s into `small-write` with 32 clients. The live heap
grew by 6.5 MiB. The verifier's model of written byte ranges grew by 7.3 MiB, the rest shrank slightly, and the goroutine count
stayed at 253. The model is bounded by the data size but fills slowly under Zipf traffic, and the collector's setting of 400%
multiplies it by five in the resident size.

### The eviction delay

The leader now replicates, once a second, how long each down server has been silent, and its successor continues from there. I only
reasoned about two alternatives. A field in the placement map would send a new map to every node each second. A wall-clock stamp would
count a power cut as downtime, and evict the servers that start last.
