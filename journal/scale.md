# 80 storage servers and 9,000 clients

[Scale](../docs/scale.md) has the current figures and the hardware. This entry has the first 30-minute run, [the second](#the-second-30-minute-run), and the later search for [what limits the rate](#what-limits-the-rate).
For the first, two clusters with 2-core storage machines ran side by side, one for the long run and one for short runs. Most comparisons are one or two runs, not three.

## The relay's budget

The first run offered 40,000 mutations/s and completed 14,200. Each storage server had 94 connections instead of thousands: all blocks
went through the five metadata servers, whose budget of 2,000 requests/s per core was never reached. It had been tuned on one machine,
where the relay gains 11-18%. With the relay off, the same machines completed 34,000/s. (That run's processes did not all overlap, so it
overstates the peak.) Closed loop, 2,052 clients, in this order:

| `relay_rate` | First series | Second series |
| --- | --- | --- |
| 200 | 28,387 | 26,068 |
| 16,000 | 12,563 | 12,191 |
| Off | 27,852 | 29,134 |

200 and off are within the noise of each other, and 200 still serves distant clients. It is now the default unless the server's address is a
loopback address. A budget that follows the server's CPU use was only reasoned about: the metadata processes used 2 of 8 cores while
overloaded, so it would not have triggered.

**The shortest round trip was not enough.** With a budget of 200, 5 shards and distance judged by the shortest round trip, the cluster still
made only about 16,000 commits/s, and each client had 10 connections. I concluded, without logging their mode, that clients that connect during an overload
never see a short round trip and count as distant. Distant clients now have a budget of their own. The next run had 43 connections per
client, but it also had 10 shards and half the rate, so the gain of this change by itself is unknown.

**Batches are exempt.** The combiner of a shared log is a different client almost every time, and the log moves to other storage servers
every 4 MiB. Without the relay, 2,000 clients would each open 80 connections, one handshake at a time, with the whole queue waiting. That
was reasoned, not measured. With the exemption, the log's process had about 5 connections per client.

9 shards, which leave the leader of group 0 with one shard, against 10: 28,387 and 28,193. No difference at 2,052 clients.

## Pings kept an overloaded server overloaded

In the 30-minute run the killed leader's two shards both went to one server, and throughput stayed near 6,000/s for four minutes, three of them after the leader had returned.
One server handled 4,700 requests/s, besides Raft's, while its TCP counters showed 102,000 incoming segments/s; at 10,000 requests/s it had shown
68,000. I had seen such counts in an earlier overload, suspected the pings, and left them because the run was a closed loop. That was a mistake: an open loop with
a backlog is a closed loop.

A connection pinged every 200 ms while a call was older than 200 ms. Once most of 9,000 clients wait for one server, that is up to 45,000
pings/s, and they keep the calls slow. After 3 s of silence the clients also closed their connections, and added handshakes.

Now the ping interval and both silence limits grow by 16 times the pings' queueing delay, up to 3 s. Only the clients' binary differs here:

| | Fixed interval | Growing interval |
| --- | --- | --- |
| 9,006 clients offering 40,000/s | 8,017 | 30,062 |
| 20 storage servers, closed loop | 10,838 | 14,953 |
| 10 storage servers, closed loop | 4,123 | 7,558 |
| 40 storage servers, closed loop, not overloaded | 28,022 | 25,986 |

The first row is one pair of consecutive runs. The other rows compare the two series, between which other commits landed too; 80 servers fell from 28,387 to 26,068 without
this change. The cost is that a server that dies while congested is noticed up to 3 s later, as is one whose round trip exceeds 100 ms.

**The first 30-minute run lacked this change.** It also predates prefetching, and gave distant clients a budget of 200 instead of 2,000. Its rate of
20,000/s was chosen before the peak was known.

## Connections used up the file descriptors

While that run's backlog drained, several storage servers were saturated. Clients gave up on them and reconnected faster than the servers closed the old
connections: one had 19,264 from 9,000 clients. The limit was 65,536 connections, but the process had 20,000 descriptors. Two servers could not create an index file and
exited, as they do after any disk error. I found out only from `status` after the run, because the clients reported nothing. A server now accepts at most its
descriptor limit less 2,048. Only the arithmetic has a test; it was not run at scale. `fsck` after the run did not finish in the 25 s that I had left.

## Cache misses

With 10 million files a random commit takes 400-470 µs instead of 14-18, and 53% of the benchmark's CPU time was in Pebble's `Get`. A lookup
warms only the leader, so followers read every miss, one at a time. The apply loop now reads the file records and pages of a backlog on 8
goroutines first. Entries of 32 commits per second, on one shard, alternating:

| | Without | With prefetching |
| --- | --- | --- |
| Random keys | 146, 205, 254 | 264, 284, 319 |
| Cached keys | 4,362, 2,650, 2,366 | 2,198, 1,322, 1,772 |

I expected nearly 8 times and got 1.3 to 1.8, and the caches were still warming, which favours the later run of each pair. The machine was busy and the
database was in the page cache, so a miss cost CPU time, not waiting. A disk should gain more; that is not measured. On cached keys it halves the
rate, so it runs only after a window in which more than half of the commands missed. Namespace commands are not prefetched.

## Seen and not changed

- **Raft takes whatever the network has left.** The metadata machines used 22.8 cores at 10,000 mutations/s and 25.3 at 26,000. A server gets 10,000 or more Raft
  messages per second when it is lightly loaded and under 4,000 at the peak. Spacing them might lower latency here.
- **Group 0's leader** gets 3,300 session renewals/s, and one `ReadAccess` for each pair of a session and a storage server: 5,500/s at the start, and
  still 1,100/s after two minutes.
- **200 distant clients on one log** made 533 appends/s at a p50 of 337 ms, where 20 had 79 ms. The run was 8 s long, and I did not find the cause; [it was TCP slow start](distant-combiners.md).
- **The change feed**, which all 80 servers read in full, was my first suspect. It takes 4.6% of the metadata servers' CPU time.
- A storage server exits if a majority of the metadata addresses present another cluster's certificates. That cost one run, when I replaced a cluster in place.

## The second 30-minute run

Commit `544a81b`, with the [fixes for overload](overload.md) and the speed work, on one cluster with 4-core storage machines. The two runs differ in all of these at once.

| | First | Second |
| --- | --- | --- |
| Offered: `mixed` and the log | 20,000 and 2,000/s | 30,000 and 1,000/s |
| Errors | 13,842 | 0 |
| Longest `mixed` operation after the leader's kill | 261 s | 2.3 s |
| p99 of a small write, whole run | 189 s | 223 ms |
| Metadata CPU per mutation | 0.56 ms | 0.42 ms |

**Shards.** I tried 19, because 20 groups divide evenly among four survivors. The servers' counters showed about 35,000 mutations/s in a closed loop, against 37,000 with 9 in an open one. The processes' 12 s
windows began up to 22 s apart, so the sum of their rates, 47,000, means nothing. I kept 9, and the survivor with three shards served 10,000 commits/s.

**The rate.** 40,000/s built a backlog. At 32,000 with 2,000 appends/s, `mixed` held and the log collapsed. At 28,000 the log made about 1,800/s with a second of queueing. I chose 30,000 and 1,000, and
judged from the leader's request rate that the log was keeping up. It was not: it was 78 s behind by the third minute.

**The log has two stable states.** Sampling the byte counters of the log process's connections showed a new combiner for nearly every batch, each taking 400 to 1,000 ms to receive 1 to 3 MB
in slow start. Later, at the same load, appends took 100 ms. The standby rule explains both. A standby yields if its batch took over 32 of a rival's round trips, and a rival that has never
combined reports its ping to the *nearest* metadata server, a few ms. So one slow batch replaces the combiner, which makes the next batch slow. The rival's round trip now counts as at least the
proposal's duration, 60 ms there. **This has a unit test and no measurement**: I had planned one for the last minutes of the cluster, and gave them to `fsck`, which then did not finish either.
Raising the batch limit to 1,024 operations had not helped, since the count was not the limit here.

**The returning leader.** All 9,000 clients had reconnected within 2 s, no handshake was pending after that, and the listen queue never overflowed. It took its first group only after 72 s, though, so this
run does not test the [shorter handshake timeout](overload.md#the-restarted-leaders-45-s).

Seen and not changed:

- **A minute's absence needs snapshots.** The 256 MiB of retained log did not cover 60 s. The 2 GB database took 69 s, one 256 KiB chunk per round trip and shard, and at least two shards needed a second snapshot.
  At that rate 1 TB takes ten hours, so the retained log should live on disk and the chunks should be pipelined.
- **The kill cost 2.3 s** for the slowest operation, backlog included. Group 0 was elected after 0.6 s, and moved to its second choice 1.2 s later.
- **`fsck` reads 32 ranges at once**, which makes 47 MB/s of single-block extents at these round trips.
- **`status` once counted 57,000 under-replicated fragments**, about one server's share, in a single sample while the leader was returning. I did not find out why.

## Figures of the second 30-minute run

### Hardware and method

Commit `544a81b` on virtual machines with 4 GiB per core: 8 cores per metadata server, 4 per storage server, and 24 client machines
with 8. Their speeds differ by up to a factor of 2. Traffic passes through tunnels in user space, which use each machine's
own cores and make an idle round trip about 3 ms. `fdatasync` takes under 1 ms.

```sh
blindfs cluster init --dir D --shards 9 --placement-groups 2048 --meta ... --storage ...
# Three times on each of 24 client machines; 556 offers 40,000/s in all:
blindfs bench --clients 125 --rate 556 --data-size 32M --warmup 12s --duration 25s --json --timeline
```

Each `bench` process has its own files and its own 100 logs, and the maps fit in the caches. Latency runs from the scheduled start, so it includes any
backlog. A percentile is the median over the processes, with the worst process in brackets. Each row is one run unless it lists several.

### Throughput without faults

`mixed`, 9,000 clients, each with its own session and connections. The short runs last 12 to 25 s, and their clients are still opening connections.

| Offered | Completed, mutations/s | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 10,000 | 9,950 | 31 | 77 (155) |
| 20,000 | 19,830 | 48 | 192 (254) |
| 40,000 | 36,600 to 39,000 | 387 | 3,380 (5,206), and growing |

With 32,000/s from 7,000 clients, `mixed` kept up at a p99 of 807 ms, but a log of 2,000 more clients made only 70 to 850 of its 2,000 appends/s.

**The metadata servers' network traffic is the limit.** At the peak each handles 200,000 TCP segments per second, and calls slow down while a fifth or more of its cores
are idle. The storage machines are about half busy. Twice the storage servers add nothing, and moving blocks through the metadata servers halves the rate.
The next two tables are from an earlier version, on storage machines with 2 cores:

| `relay_rate`; closed loop, 2,052 clients | Mutations/s, two runs |
| --- | --- |
| 200, the default on separate machines | 28,390 and 26,070 |
| Off | 27,850 and 29,130 |
| 16,000 | 12,560 and 12,190 |

![Throughput at 10, 20, 40 and 80 storage servers](../docs/images/scale-storage-servers.svg)

| Storage servers; closed loop, 2,052 clients | 10 | 20 | 40 | 80 |
| --- | --- | --- | --- | --- |
| Mutations/s | 7,560 | 14,950 | 25,990 | 26,070 |
| p99, ms | 3,062 (4,756) | 414 (2,877) | 146 (162) | 130 (174) |

With 20 servers or fewer, the busiest storage machines use both of their cores.

#### Hardware for 200,000 mutations/s

This is a linear extrapolation from the CPU time of minutes 2 to 18 of the run below, compaction included. It says nothing about latency.

| | CPU per mutation, all processes | With the kernel's and the tunnel's | Cores for 200,000/s, by each of the two |
| --- | --- | --- | --- |
| Metadata servers | 0.42 ms | 0.72 ms | 17 and 29 per server |
| Storage servers | 1.4 ms | 3.5 ms | 3.4 and 8.6 per server |
| Clients | 1.3 ms | 2.2 ms | 250 and 450 in all |

Each metadata server would need about 32 cores and a network that carries 100,000 requests/s. Every one of them applies every commit,
so more metadata servers do not reduce that part. Each storage server's disk would write 250 MB/s.

### 30 minutes with faults

7,038 clients in 69 processes offer 30,000 mutations/s of `mixed`, and 2,000 more offer 1,000 appends/s to one log. Every 40 s a further client, with files of its own,
is killed while it writes.

![Throughput, p99 and garbage during the run](../docs/images/scale-long-run.svg)

| Minutes | Event | p99, ms | Longest, s | p99 of the log, ms | Longest, s |
| --- | --- | --- | --- | --- | --- |
| 0-5 | Client crashes only | 150 | 1.4 | **50,000** | **78** |
| 5-11 | One storage server has 100 IOPS and 50 ms of delay, from here on | 117 | 1.2 | 177 | 1.0 |
| 11-18 | Another is destroyed. Its data is copied within about 30 s of its eviction. | 126 | 0.7 | 197 | 9.1 |
| 18-19 | The leader of group 0 and of one shard is killed | 186 | **2.3** | 212 | 1.3 |
| 19-21 | It restarts, installs snapshots, and leads both groups again after 103 s | 205 | 1.4 | 401 | 8.9 |
| 21-30 | | 116 | 1.7 | 214 | 1.2 |

In this table p99 is the median of each second's p99. `mixed` completed its offered rate in every row. No `mixed` process had a second without a success,
and the log never had two in a row: its long latencies are backlog. It began at 110 to 760 appends/s and had caught up after 4.5 minutes.

The log was slow while its combiner changed with every batch, so that each batch crossed a connection in TCP slow start. Later versions keep the
combiner on a busy leader, which has not been measured at this scale.

| Whole run | p50, ms | p99, ms | p99.9, ms |
| --- | --- | --- | --- |
| Small write | 54 | 223 (269) | 467 (1,008) |
| Aligned write | 55 | 225 (270) | 475 (1,028) |
| Append | 60 | 262 (310) | 514 (1,021) |
| Truncate | 58 | 248 (298) | 492 (1,103) |
| Read | 35 | 180 (225) | 423 (972) |
| Append to the 2,000-client log | 133 | 61,900 | 68,400 |

Of 55.7 million mutations and 7.3 GB read back, none failed and no answer was wrong. Garbage rose from 6.3 to 9.6 GB, in step with the 20 to 33 GB that were stored as the logs grew.
Afterwards `status` reported no under-replicated fragment, and 1.5 GiB of files from before the run read back unchanged.

| Device writes of all servers, minutes 2 to 18 | MB/s | Per logical byte | Per mutation |
| --- | --- | --- | --- |
| Storage | 3,040 | 39 | 98 kB |
| Metadata | 213 | 2.7 | 6.9 kB |

### A client 30 ms away

An earlier version, on an otherwise idle cluster of 80 storage servers. One run each of `bench --clients 1 --data-size 8M --duration 10s`, and of `shared-log` for 8 s.

| | With the relay | Relay off |
| --- | --- | --- |
| Small write, mostly uncached: p50 and p99, ms | 71, 79 | 128, 135 |
| Truncate, mostly cached | 38, 43 | 67, 97 |
| Random read | 36, 42 | 65, 72 |
| 20 clients on one log: appends/s, and p99 in ms | 251, 108 | 89, 395 |

## What limits the rate

At `7213ce6` no machine was over 60% busy at the peak, and the documentation blamed the metadata servers' network. **That was wrong for this
cluster: the limit is the packet rate of the client machines.** The earlier count of TCP segments included the tunnels' own, and no run had added client machines.

I added machines of one kind at a time, and ran both blindfs and a model of its message pattern, which does the same I/O without any file-system logic. An idle
machine pinged all others meanwhile: an ICMP echo waits in the same tunnel as a request, but in none of our processes. Closed loop, 4,500 clients,
one run each, of 20 s for blindfs and 10 to 12 s for the model. A round trip between idle machines takes under 2 ms.

| Metadata + storage + client machines | `7213ce6`, mutations/s | Median ping, ms: client, metadata, storage | Model, mutations/s |
| --- | --- | --- | --- |
| 5 + 40 + 6 | 27,700 | 27.5, 3.8, 1.9 | 32,200 |
| 5 + 40 + 12 | 38,400 | 11.4, 6.8, 1.9 | 49,000 |
| 5 + 40 + 18 | 49,300 | 7.1, 6.7, 2.1 | 58,600 |
| 9 + 40 + 12 | 41,800 | 15.6, 4.4, 2.5 | 48,400 |
| 5 + 20 + 12 | 46,000 | 8.6, 3.9, 2.1 | 55,800 |
| 5 + 20 + 6 | | | 36,600 |

With 6 client machines, the process that tunnels a machine's packets used 98% of a core, at 95,000 packets/s, while a third of the machine was idle. It never exceeded
one core in any run. Bytes matter less: the same machines moved 390 MB/s in large writes, against 137 MB/s here. The metadata machines are next, at
75,000 to 85,000 packets/s. So **a faster client or server barely moves this rate; fewer messages do**. On a network with hardware offload the limit will be elsewhere.

I expected more storage servers to be neutral, but 20 beat 40 by 14 to 20%. A storage server then batches more, and needs 475 µs per mutation instead of 779. Why the
client machines also pass more packets, I did not find out. Fewer peers per tunnel is a guess.

Earlier runs added up rates whose intervals began up to 22 s apart. `bench --start-time` now aligns them, to within 0.5 s in these runs.

### Each step's gain

5 + 40 + 12 machines, one run of 20 s per figure. The machines drifted by about 10% between the two halves of the table, so compare within a half.

| Build | Closed loop, mutations/s | p50 and p99 at 20,000/s, ms | Per mutation: steps | Client packets | Metadata packets |
| --- | --- | --- | --- | --- | --- |
| `7213ce6` | 38,400 | | | 19.5 | 9.2 |
| [Sticky combiner](sticky-combiner.md) | 38,600 | 32, 77, beside a busy log | 3.6 | 19.4 | 9.6 |
| Also [cached maps](cached-maps.md) | 45,500; 43,200 beside a busy log | 23, 60 | 3.1 | 18.5 | 7.8 |
| Also [one upload](one-upload.md) | 50,000; 49,500 beside a busy log | 24, 56 | 3.1 | 13.7 | 7.6 |
| Cached maps and [parallel commit](parallel-commit.md), first version | 39,800 | 27, 96 | 2.5 | 18.9 | 9.7 |
| *Ten minutes later* | | | | | |
| Cached maps | 39,900 | 37, 105 | 3.1 | 19.0 | 8.6 |
| Also parallel commit, second version | 37,100 | 34, 110 | 2.5 | 18.9 | 9.5 |
| Also 4 Raft entries in flight instead of 2 | | 31, 109 | | | |
| Cached maps, one upload, and no relay even for batches | 46,400 beside a busy log | | 3.2 | 14.2 | 7.4 |
| Also 5 shards instead of 9 | 49,500 | | 3.2 | 14.1 | 6.9 |

- **Steps did not predict the rate; packets did.** Parallel commit removes a step but adds messages. One upload adds a hop but removes a quarter of the clients' packets.
  In the model, where no commit needs recovery, cached maps and parallel commit with 4 batches in flight made 59,000/s, and 12 and 36 ms at 20,000/s.
- **One upload was meant for large puts, and helped only the small ones.** With 1 MiB writes and one client per machine it made 234 MiB/s in all against 368, and with eight 1,211 against 1,434.
- **Batches through the relay are half of a metadata machine's bytes.** Without it a commit request averages 138 bytes instead of 1,000. I had first put those bytes down to Raft. The rate did not
  measurably change.
- **The 2,000-client log is the first to suffer from a slow machine.** Beside a closed loop, its longest append took 0.35, 2.0 and 6.3 s in three runs. In the last, one metadata machine had 40% steal time
  and over 1,000 retransmissions/s for some seconds, which cost `mixed` a quarter of its rate and all but stopped the log. In both slow runs the log's 2-core client machine was also short of CPU, so
  they do not separate the two causes. Later runs give it 8 cores.

### Nearby clients counted as distant again

With all steps merged (`309958c`), new machines made 39,200 and 44,200/s, where I expected 50,000. The servers' counters showed commit requests of 1,600 to 1,800 bytes, so about a fifth of the commits
carried their blocks. A client that connects during an overload may never see a round trip below 5 ms, and the relay no longer had a budget to hide that. With a threshold of 20 ms,
a commit request had 408 bytes, a metadata machine moved 41 MB/s instead of 75, and the rate was 47,800 to 51,300/s. I tried no other value. The cost is that a client 5 to 20 ms
away loses the relay's saved round trips. A queueing delay above 20 ms would bring the fault back; only a distance that is configured, not measured, would end it.

### 80 storage servers

With 24 client machines the queue is on the metadata machines: in a closed loop of 9,000 clients beside the log, their median ping was 15 to 24 ms, against 4 to 6 ms to the clients.
So the old explanation does hold at that size. `7213ce6` made 37,700/s there and `309958c` 41,700/s, one run each, and the log fell 10.3 and 5.4 s behind. The model, with
parallel commit and no log, had a p50 of 21 ms and a p99 of 68 ms at 40,000/s; blindfs has three times that.

Seen and not changed:

- **A hung storage server stalls some calls for 5.2 s.** At `4a626d0`, on 40 servers, it was 0.7 s. That build forwarded no small puts, and still resent
  requests. I did not find the cause; [the independent check did](one-upload.md#a-forwarder-whose-only-peer-hangs). Appends were hit most often, and `leaseProgressTimeout`, `dialTimeout` and `maxForwarderUpload` are all 5 s.
- **Two failed storage servers stalled some calls for 24 s**, until the first was evicted. About two of the 2,048 groups would have had both, and so no quorum.
- **The log fell 4.6, 5.9 and 7.8 s behind** in three of four open-loop runs, each time within the first 30 s, and then caught up. Clients were still opening connections then, but I did not
  confirm that as the cause. On 40 servers at 20,000/s it stayed within 1.5 s, with faults.

## The third 30-minute run

On 5 metadata and 80 storage servers, 7,056 clients offered 40,000 mutations/s, and 2,000 more appended to one log. All 72 million mutations completed, and `fsck` was clean. One run:

| Fault | Longest call of the median process | The log's |
| --- | --- | --- |
| None | 0.4 s; p99 98 ms | 0.5 s |
| A storage server hangs or is killed | 1.1 s | 6.4 s, beside 13% steal time on its leader |
| A metadata leader is killed | 1.2 s | 2.7 s |
| One hangs for 10 s | 8.7 s | **113 s** |
| Then clients cannot reach another for 20 s | 17 s | **222 s** |

It followed the changes in [packets per mutation](packets.md), after which the log had stayed within 0.7 s beside a closed loop on 40 storage servers.
Those short runs did not predict the long one. The machines' steal time changed by tens of percent within minutes, so choosing them beforehand helped little.

### The log's collapse

When a metadata server hung, the log's leader took a third shard and retransmitted 2,100 segments/s. Within 6 s the log fell to about 10 appends/s, and stayed there for 200 s after the leader had recovered.
Its clients moved 3 MB/s instead of 19, so their submissions no longer carried operations. An append may be [sealed for four combiners](length-oracle.md), and must then be committed by its own client.
2,000 such commits take 200 s. In a second soon after they had drained, the log made 9,467 appends.

So the log still has a second state, which four changes of the combiner in a row suffice to enter. Two short runs with a hung leader did not reproduce it, nor did 15% packet loss.
30% loss each way at a round trip of 120 ms, for 15 s, did. The leader's trace showed two causes:

- **Leases expire in a row**, 1 to 4 s apart. Each expiry makes 2,000 clients submit again, which delays the next combiner.
- **The combiner releases its term** with a batch outstanding. From the code: it repeats a commit whose reply is slow, the leader has granted the next lease by then and redirects the copy, and the combiner takes that for a failure.

I tried a fix for both. After the lease of a queue of 256 or more has expired, leases last 5 s for the next 30 s. And a repeated commit gets its result and the next batch. Three alternating runs each,
with 2,000 clients on 3 metadata and 3 storage servers; the two parts were not measured separately:

| | Combiners that ended | The log |
| --- | --- | --- |
| Without the fix | 0 / 5 / 8 | No result / collapsed / collapsed |
| With it | 1 / 0 / 0 | Caught up in 8 s / no result / caught up in 12 s |

The runs without a result exceeded my script's timeout. The fix makes the collapse rarer, and does not remove it: four changes of the leader would also cause it. It was not run on 80 servers.

### Seen and not changed

- **Every client fetches the whole placement map** when a storage server is marked as down or up. That adds up to 18 MB/s to each metadata server's 27, for 3 s. A reply with only the changes would avoid it.
- **Forwarding to a leader that no client reaches** did not carry its two shards at this rate. The leader should hand them over.
- **A server that refuses a connection for its limit only closes it**, so the client reports `EOF`. I inferred that this stopped 9,000 of 18,900 clients; the servers' logs were lost.
- **Raft's messages per mutation rise with the servers**: 0.5 with 5 and 1.1 to 1.4 with 15, because fewer groups share each pair.
- **`/metrics` on the cluster group's leader took 3 s** while a storage machine was gone.
