# The Raft pipeline

## Problem

Every write commits through Raft, so a lone commit should cost one round trip and one sync (about 0.4 ms by the measured building
blocks), and a server should commit 200,000 commands/s. Two costs were known: a cross-CPU wakeup takes 30-40 µs, and etcd raft takes
190 µs for 100 entries but 34 µs for 100 commands in one entry. A stalled disk or state machine must not look like a dead leader.

## Design

The alternatives in this section were only reasoned about.

- **No goroutine owns a group.** `raft.Node`, or one loop per group, adds a handoff in each direction for every event. Here the goroutine
  that has the event locks the group, steps Raft and sends. A lone commit has two handoffs on its critical path besides the network: to the
  follower's log writer, and to the leader's apply goroutine. Applying on the connection's reader would save one, but a slow apply would
  then hold up the heartbeats of every group.
- **Raft is told at once that entries are stored and applied.** With `AsyncStorageWrites`, only votes and acknowledgements need to wait for
  the disk. Raft then holds no unstable state, so a `RawNode` can be rebuilt at any moment. Restart, snapshot installation and the change
  from learner to voter share that one path.
- **The commit index is not stored.** After a restart it is the database's applied index. One catch: with a single voter, etcd raft answers
  `ReadIndex` without waiting for a commit in the current term, which would give stale reads. The group waits itself.
- **Each log record names its predecessor's term**, like an append. Replay then needs no records for snapshots or truncation.
- **Truncation rewrites the unapplied tail.** Tracking the highest index per file would let one group without a leader pin the shared log.
- **Peers catch up from memory**, 256 MiB per server and up to 16 times that for a peer that is responding. A longer outage costs a snapshot
  of each group. Serving old entries from disk would be the remedy once shards are large.

## Measurements

`go test -run '^$' -bench Cluster ./internal/server/consensus`: three processes on one 32-vCPU EPYC VM, TLS, `fdatasync` on one shared virtual
disk, 128-byte commands with skewed keys, one server leading all 8 loaded groups. The state machine does one `Set` per command. Other
jobs kept the VM busy, so only large ratios mean anything.

### How many entries may be uncommitted

Commands queue, and so share an entry, while this many are in flight. Commands/s in three alternating runs, load average about 37:

| Limit | 16 in flight | 128 in flight | 2,048 in flight |
|-|-|-|-|
| 1 | 3,914; 6,053; 3,577 | 27,890; 44,292; 17,637 | 191,591; 276,326; 124,886 |
| 2 | 7,534; 8,175; 4,173 | 34,238; 37,113; 20,499 | 253,069; 295,047; 162,827 |
| 64 | 7,234; 4,325; 7,912 | 8,487; 8,440; 7,800 | 32,233; 30,171; 29,842 |

The first guess was 1, for the largest batches. But then a command usually waits for a whole round before its own begins. 2 won all three
pairs at 16 in flight, and all three of a second series (5,440; 4,477; 4,410 against 7,262; 8,286; 6,975), with no consistent loss
elsewhere. At 64, entries stay small and throughput falls ninefold. The limit is 2, or 16 for full entries.

### One batch per sync

The collapse at 64 pointed at the log's goroutine, which made a system call per peer after each record's callback. It now flushes once per
sync. At 16 in flight and limit 1 this gave 5,762; 6,614; 8,526 against 5,440; 4,477; 4,410. With limit 2, and at higher loads, the
difference was within the noise (load average 42-68). It stays because it only removes system calls.

### Result

Three runs, load average 11-15:

| Load | Operations/s | p50, µs | p99, µs |
|-|-|-|-|
| 1 commit | 1,260-1,389 | 694-740 | 1,223-1,366 |
| 16 commits | 10,498-12,718 | 1,213-1,437 | 2,140-3,049 |
| 128 commits | 49,463-57,761 | 2,083-2,525 | 3,798-4,463 |
| 2,048 commits | 359,281-379,629 | 5,010-5,264 | 15,680-16,198 |
| 1 read, leader | 4,683-5,958 | 160-208 | 363-419 |
| 1 read, follower | 2,579-3,196 | 296-384 | 677-854 |

The throughput goal is met. The lone commit misses its goal of 0.5 ms. The leader's read shows a round trip of 0.2 ms here, and the three
servers' syncs compete for one disk; the rest was not broken down. Not tried: followers answer the message that only announces a commit
index, which is 2 of the 8 messages of a lone commit.

## Elections

A tick is 50 ms, a heartbeat 100 ms and the election timeout 600-1,150 ms. Timeouts count ticks, and a starved process misses ticks.

- From a leader's crash to the next commit, in 210 simulated failovers of 3 servers: median 706 ms, p90 961 ms, maximum 1,096 ms.
- Three metadata servers, three storage servers and 256 clients confined to two CPUs for 20 s (p50 write latency 213 ms): no election.
- An idle server with 24 groups used 3.9% of a core on the busy VM, much of it in wakeups and system calls. Quiescing idle groups would
  need a separate failure detector, and was not built.

Group g prefers server g mod n. That server asks for the leadership after 3 s as a caught-up follower, because only it knows that it has
applied its backlog. A leader whose sync has been pending for 1 s hands over to a follower that has synced more.
