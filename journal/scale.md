# 80 storage servers and 9,000 clients

[Scale](../docs/scale.md) has the current figures and the hardware. They are from [the second 30-minute run](#the-second-30-minute-run); the sections before that one describe the first.
For it, two clusters with 2-core storage machines ran side by side, one for the long run and one for short runs. Most comparisons are one or two runs, not three.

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
