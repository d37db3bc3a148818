# The cost of a commit on the metadata servers

## Problem

On `mixed` the metadata servers took 450 of 1,000 µs of CPU time per mutation. Two profiles showed different parts of it. On one machine
the socket writes and reads of Raft and the log's syncs were about a fifth, and applying 8%. On separate machines, with 9,000 sessions,
applying was 29%, and a quarter of the commit's time there was inserting keys into the write buffer's B-tree.

**The changes below save about 8% of the metadata servers' CPU time on one machine. They do not reach 40,000 mutations/s.**

## Send at once only to a quorum

With three servers an entry cost up to eight messages: the append, its acknowledgement, the new commit index and the reply to that, for each
follower. A batch of reads cost four. The client waits for two of them in either case.

The leader now orders its followers by their last acknowledgement that helped to commit an entry, and sends at once only to the first half.
Everything else waits up to 4 ms, during which consecutive appends merge into one and a heartbeat replaces the previous one. If a follower of
the quorum stalls, the deferred append reaches the others, and the first to acknowledge joins the quorum. Raft sees only a slower network.

`BenchmarkCluster`, 8 CPUs of a busy machine, logs in tmpfs, three runs each in ABBA order:

| Load | Before | After |
| --- | --- | --- |
| 1 commit, p50 in µs | 204 / 209 / 186 | 231 / 223 / 244 |
| 16 commits, per second | 17,748 / 18,222 / 17,682 | 32,755 / 36,738 / 33,880 |
| 128 commits | 80,829 / 74,986 / 75,813 | 138,523 / 146,015 / 142,363 |
| 2,048 commits | 450,797 / 402,037 / 419,107 | 599,157 / 387,962 / 591,573 |

A lone commit loses about 30 µs, presumably because it no longer takes the faster of two followers. A stall of a follower in the quorum
costs up to 4 ms, where it used to cost nothing. The other followers apply up to 4 ms later. Separate machines were not measured in isolation.

`mixed`, 512 clients, an idle machine with 32 vCPUs and a disk, runs of 4 s, alternating. All rows but the first include the next section's change.

| Variant | Metadata CPU at 15,000/s, µs | p99 there, ms | Closed loop, mutations/s |
| --- | --- | --- | --- |
| Before | 687 / 676 / 681 | 57 / 38 / 33 | 22,780 / 24,804 / 24,668 |
| **4 ms (kept)** | 620 / 632 / 634 | 34 / 29 / 36 | not run |
| 4 ms, and followers apply only every 4 ms | 610 / 626 / 634 | 30 / 32 / 29 | 24,899 / 26,449 / 24,591 |
| The same with 2 ms | 628 / 630 / 640 | 39 / 37 / 33 | not run |
| The same with 4 ms, and one uncommitted entry instead of two | 615 / 606 / 607 | 30 / 29 / 27 | 26,302 / 26,118 / 25,619 |

I expected late applying to pay, because the commit check is five times slower with cold CPU caches. It gained 1%, within the noise, and makes
local reads staler. One uncommitted entry gains up to 4% more, but adds half a round to each commit, which is 1 ms on separate machines
([the Raft pipeline](raft-pipeline.md)). Neither is kept.

The first version had a liveness bug, which a review found. A peer that also has a learner ID gets two heartbeats in a round, and the learner's
replaced the voter's. With a stale learner ID, a follower below its vote floor then never caught up in that term.

Only reasoned about: attaching deferred appends to any other message for that peer. Servers acknowledge each other's entries all the time, so
each append would leave at once, and cause a sync and an acknowledgement that carries the next one.

## Order buffered keys only for a scan

The commit path reads by hash and never scans file records or outcome slots, yet every key that was new to the write buffer went into a B-tree.
Now a key is appended to a list for its first byte. A scan inserts that list into a tree first, and the write-back sorts a copy on its own goroutine.

`BenchmarkCommit` showed nothing (3.9-4.2 µs before, 3.9-4.0 after), because it rewrites the same 1,024 pages. `BenchmarkSpreadCommits` was
written to resemble the separate machines. Both versions ran at the same time, three times:

| | Before | After |
| --- | --- | --- |
| Applying, µs per commit | 18.4 / 15.9 / 15.2 | 12.6 / 11.0 / 10.8 |
| CPU time of the process, with setup and write-back, s | 4.9 / 4.7 / 4.4 | 4.2 / 3.7 / 3.6 |

The cost moves to the first scan of map pages after many commits, which orders up to 2 s of them while commits wait. That pause was not measured.
More than half of what remains of applying is lookups in hash maps and in the cache.

## Tried and not kept

| Change | Result |
| --- | --- |
| Write Raft messages without the peer's mutex, for which groups wait while locked | Mutex waits in a 4 s trace fell from 304 to 143 ms. CPU time and p99 stayed within the noise (p99 79 and 64 ms against 65 and 40). |
| Another default than 4 shards, with which one of three servers leads half of them | Within the noise. Thousands of mutations/s on 32 vCPUs: 17.6 (cold) / 22.5 / 21.2 with 4 shards, 21.8 / 25.6 / 20.9 with 3, and 21.3 / 23.5 / 24.8 with 6. With 12 threads for the clients: 22.1 / 27.2 / 26.9 with 4, and 21.7 / 22.8 / 25.7 with 3. The busiest server uses 3.5-4.3 of its 6 threads. |
| Write back every 10 s instead of 2 s | 6% less CPU time in `BenchmarkSpreadCommits`, the same time to apply, and larger bursts. |
| Huge pages (`MADV_COLLAPSE`) for three of six storage servers, against the other three in the same run | About 12% less user time, but 3% in total. Go offers no setting for it. |

## The tail

I suspected write-backs, log rotation and readers that block the apply goroutine. Execution traces of 4 s, at 3,000 mutations/s with the whole
cluster on 8 CPUs and in tmpfs, show none of them as the main cause:

- Waits for the store's lock total 12 ms. The authorization gate is 1% of the profile.
- A write-back runs for 8 ms at a time, beside the apply goroutine.
- The garbage collector stops a process for at most 0.6 ms. It marks for 11-20 ms every 2.5 s or more, in each of ten processes.
- Goroutines that have microseconds of work hold a thread for 4-8 ms, 23 and 63 times on two servers for more than 2.5 ms. They are spread over
  unrelated functions, which suggests that the kernel had descheduled the thread. A mutation passes through five processes.

So on one machine the tail appears to be contention for CPUs, and falls only with the CPU time per mutation. It was not traced on 32 CPUs.
