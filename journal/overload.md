# Overload and failover with 9,000 clients

In the [30-minute run](scale.md), killing one metadata leader cut the throughput from 20,000 to 6,000 mutations/s for minutes, with
13,842 unknown outcomes and 74 s without an append to the shared log. The state outlasted its cause, so something made slow servers
get more work. This entry lists those feedback loops. **The first set of changes was measured only together**, and the old binary was not run
on the same machines. The tests show what single changes do on the virtual clock.

## Reproduction on one machine

Five metadata servers had one CPU each, six storage servers shared seven, and 9,000 clients offered 8,000 mutations/s and 1,000
appends/s to one log. The log made no progress for 12 s, before any fault. The leader of group 0 served 3,100 `GetCluster` and 1,900 `ReadAccess`
calls per second besides 700 commits. Other work took the load average to 60, and to 105 in the run after the changes, so the two runs
cannot be compared. In the second, the log never stopped and no server answered 30 `GetCluster` calls per second.

## The loops

| Loop | Evidence | Change |
| --- | --- | --- |
| A put older than 1 s fetched the whole placement map every second, from one server. | Measured, above | An unchanged map is not sent, and any server answers. |
| A call was copied to another server after 300 ms, and to the same one after 1 s. Puts, gets and the relay had similar constants. | Each follower refused about 1,000 submissions/s | The delays grow to 3 times the recent peak latency, which has a half-life of 4 s. Ten calls of 2.5 s cost ten requests. |
| Followers redirected to the dead leader, so each waiting client polled them 5 to 10 times a second. | The code | A follower holds the request until a quorum confirms some leader, for at most 1.2 s. |
| On a slow leader a combining lease expires before its commit arrives, and all 2,000 clients submit again. | The code; probably the 12 s and the 74 s | The timeout doubled, up to 8 s, when an expired lease's holder turned out to be alive. [A recall](#a-slow-combiner-or-a-dead-one) has replaced that. |
| Once a server's access lease had ended, every request read the access log. Each new session also cost each server a read. | The code, and the rate above | Requests share one read, and an answer covers 64 sessions. On VMs only the periodic refreshes remained, 64/s or less. |
| A waiting call pinged five times a second until the slowly rising round-trip estimate caught up. | The code | The interval grows with the age of the last call, to 1 s. |
| After 3 s of silence a client reconnected, and after 5 s it abandoned a handshake. | The 19,264 connections of the long run | On Linux a connection stays for 60 s while the peer's kernel acknowledges. A handshake gets 20 s. Idle clients redial every 1 to 2 s. |

## Separate machines

5 metadata (8 cores), 40 storage (2 cores) and 16 client machines (8 cores), with 9 shards. 7,020 clients run `mixed`, and 2,000 offer 2,000
appends/s to one log. The closed-loop peak was 33,000 to 38,000 mutations/s, with the storage machines 85% busy. Latency runs from the scheduled start.

| Longest operation; one injection each | 22,000/s, the changes above | 22,000/s, with 1, 2 and a variant of 3 | 18,000/s, with all |
| --- | --- | --- | --- |
| Leader of group 0 killed | No dip in throughput; hidden by slow storage servers | 1.0 s, and 2.9 s on the log | 1.5 s |
| It restarts and leads again | 0.8 s | 1.6 s | **4.5 s** |
| Leader paused for 8 s | 7.0 s; the log fell to 36 appends/s | 7.7 s | 1.3 s |
| Leader on a slow disk | **73 s, 1,572 errors** | 1.9 s | 1.7 s |
| Storage server killed, paused or full | Hidden by the row above | Hidden: up to 23 s from before the kill | 0.47, 0.47 and 0.47 s |

No answer was wrong, and only the first run had errors.

1. **Raft's probes.** The slow disk was lifted, its server took a shard back, and then refused that shard's commits for over a minute: its replica of group 0
   could not complete a read, so its access lease had ended. Until a follower confirms its position, Raft resends up to 1 MiB after every heartbeat
   response, and every batch of reads causes one. I inferred that this filled the connection from group 0's leader; I did not measure that queue.
   A repeated probe now backs off from 50 to 800 ms. On the virtual clock, catching up on 4 MB over 2 MiB/s takes 3.2 to 3.7 s instead of 38 to 39 s. This may also be
   the [unexplained 7.2 s](machine-faults.md).
2. **Placement of leaders.** A server takes a group only while none of its replicas lags. Each group has a full order of preferred leaders, so a failed server's
   groups go to different servers. The second choice took over after 4 s in the first run, and after 1 s since.
3. **Batch size.** A lease slower than 500 ms halves the next batch, for the sake of slow links. That probably caused the 36 appends/s. Three
   times the proposal's duration is now left out. By a mistake of mine, the second run never shrank a batch.
4. **Third copies.** Two storage machines could not sustain 22,000/s. A put needs two of three, so nothing slowed their clients, and their queues grew
   until puts waited 20 s. A server that is marked down now gets a put only if the others are late. The third run also had less load, so the gain is unknown.

With 60,000/s offered, 32,600 to 37,500/s completed, and 26,300 to 30,600/s after the leader of group 0 was killed and left down. No call failed.
The log fell to between 200 and 1,200 appends/s, and made 3,500 to 4,100/s once the other load had ended.

## The restarted leader's 4.5 s

The first guess was that the server listens before its database is open. Its log refutes that as the delay: it served 0.27 s after its start, had caught up 0.8 s later,
and took its groups back at 5.7 s. The throughput never dipped. The timelines of the 45 processes show what did happen:

- Only about 2 clients per affected process stalled, judged by each second's p99.
- Their stalls began at random times after the takeover, as each first needed that server.
- All ended within about 0.2 s of each other, 10 s after the server had begun to accept. That is the server's handshake timeout.

So a few dozen of 9,000 handshakes hung, and the client's own timeout, just raised to 20 s, no longer replaced them. I did not find why they hung. A lost reset from the
killed process, found by TCP's keepalive after 15 s, fits the time too, but not how sharp it is. A redial's handshake now gets 2 s, which ends before the earliest takeover at 3 s and covers both causes.
The timeout doubles each time it expires, so a saturated server still completes handshakes: one of 7 s succeeds at the third attempt. First connections keep 20 s.
Listening only after the database is open was rejected, because a second copy of a server would then talk to its peers before it finds its port taken.
A [later experiment](hung-handshakes.md) reproduced the hang with lost resets.

## A slow combiner or a dead one

The doubling lease timeout broke the goal of 2 s: on the virtual clock, with every round trip at 1.5 s, a paused combiner delayed a fast client by 3.7 s. With a fixed 1 s
the same test's appenders did not finish. Silence alone cannot tell a dead combiner from a slow leader.

| Option | Result |
| --- | --- |
| Add the combiner's reported round trip to the timeout | Reasoned: a cap that keeps 2 s brings the livelock back above it. |
| Use the connection's pings as renewals | Reasoned: they back off to 4 s under the same overload. |
| Expire after 1 s, but admit a late commit | Reasoned: the queue is dropped at each expiry, so the next batch holds one operation. |
| **Recall the waiting clients after 1 s, and end the lease when the first is back** | The paused combiner costs under 1.1 s, and no batch is combined twice at a round trip of 1.5 s. |

The recalled clients measure the leader's delay: their answer passes the same queues as the combiner's renewal, and starts later. A crash costs what it did with the fixed timeout, since the
clients had to submit again then too. The price is that a lease that is overdue but alive makes every waiting client upload its operation again. No batch is dispatched until one is back,
or it would be dropped for lack of a connected client. The leader's own read of the edge block, which precedes the grant, is now limited to 500 ms.

After the kill above, the log made exactly 1,536 appends/s for three seconds: three full batches of 512. The limit is now 1,024 operations, so that 4 MiB binds first.

## A bound that held by chance

`TestSlowCallIsNotTakenForSilence` had its limit on the age of the last answered ping raised from 400 to 1,200 ms for the ping backoff. It sampled once. Checked at every step, the age reached 1.8 s,
because the test's delay began after the first ping and so counted as congestion. It now checks every step of both cases against the design's bounds, 1.1 and 1.9 s, and the neighbouring test's limit fell from 1.2 to 1 s.

## Still open

- **Nine shards do not divide among four servers.** The one with three was saturated at 22,000/s if it was the slowest machine, which explains the 7.7 s.
- **Session renewals** are unchanged, at 3,000/s on the leader of group 0. Fewer would shorten the pause that a session survives.
- **Refusing puts on a congested storage server** was only reasoned about. If all three refuse, the resends add work, which is one more loop.

## Wrong steps

Starting the rotation over the servers at a random one exposed two tests that had passed by the order of the addresses: a probe to a second paused server blocked further probes, and
servers that had refused a handshake were never asked again. My first two tests of the Raft probe passed without the fix, because the simulated partition delivered its held
frames at once.
