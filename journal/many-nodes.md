# Costs that grew with clients times servers

## Problem

With 250 storage servers and 1,000 clients, marking one server down raised the p99 tenfold: every node fetched the whole map, and every shard logged the epochs of all groups. Each
change of the sessions made every shard log their whole list. Every client kept a connection to every server, and 60,000 of them would send one leader 20,000 renewals/s.

## Decisions

| Cost | Chosen | Not chosen |
| --- | --- | --- |
| The map | The cluster group logs and keeps the last 1,024 differences, and any replica serves them. | Differences between the maps that a replica happens to have decoded: a change that was undone between two of them never reaches a node whose map lies between. |
| Liveness | It stays a flag of the map, whose change is now one server's entry, and costs the shards nothing. | A channel of its own. The planner, the retirement of access leases and the third release all read the flag at a map's epoch. |
| The first map | One of over 1,024 groups is fetched when blocks first move. The request asks by an impossible epoch, because the client does not know the feature level yet. | A compact encoding. It would still be clients times groups. |
| The sessions | The cluster group records which session each version has ended. | Comparing both lists on the shard's leader, which scans all sessions per change. |
| Renewals | From 256 sessions on, the leader assigns each a server, which sends a batch every 50 ms. | Leases granted by followers, which the leader would have to wait out. |
| Connections | Closed after 90 s without a call. A client without calls asks all servers for revocations hourly instead of each minute, which had kept every connection open. | |
| Idle storage servers | The heartbeat carries the access lease. From 64 servers on it comes each second, and those of 100 ms share a Raft round. Feed watches cause no pings. | |

A shard still rewrites its list of live sessions as one value, 480 KB for 60,000, and each metadata server the map.

## Measured

`deploy/benchmark/measure_faults.py`, on an idle 32-core machine, one run each. The changes were not measured singly.

| 250 storage and 3 metadata processes | Before | After |
| --- | --- | --- |
| Idle, in % of a core: the cluster group's leader; the others | 40; 16 and 19 | 19; 11 and 11 |
| 1,000 clients at 2,000 mutations/s: each second's p99 before a server is killed | 92-267 ms | 55-99 ms |
| The same in the 5 s around its being marked down | 327-1,190 ms | 43-62 ms |

**The target of 8% is missed.** With 6 storage servers an idle metadata server already takes 5 to 7%, in 1,700 to 2,000 context switches per second. With 250 it has 3,200 to 5,300.
The CPU profile showed only half of the time that the kernel counts, so I first believed that the leader was at 9%. The rest is presumably the wakeups. Aligning the many periodic tasks was not tried.

The simulation's figures for 60,000 devices are in [the manual](../docs/scale.md#many-devices).

5,000 clients had their sessions after 4.9 and 5.3 s, without an error. Each of those two runs of 47 s had one change of leader. It was probably the handover that balances the leaders, which a
local run showed too, but the script did not tell them apart then.

The faults were not measured at 70% of the capacity. One run on a busy machine, with 128 clients at 1,500 mutations/s, had a longest call of 216 ms for a hung storage server, 69 ms for a killed
one, and 730 ms for a leader that was cut off from the clients.

## What failed

- Counting messages showed 39 per second for each idle storage server, where 3 were expected. After a leader had handed a shard over, it declined each watch but answered each poll as a
  follower, so storage servers polled it for good. A declined watch now names the leader.
- The first run at full size gave all devices one certificate, whose share of a server's connections is 49,152. It also showed that a device connects to the cluster group's leader to open its
  session. If 60,000 start within 90 s, that server has 61,000 of its 65,536 connections.

## Known issues

| ID | Verdict | Evidence | Test |
| --- | --- | --- | --- |
| verify2 | Kind 1 | After a failed relay, a client probes the storage servers during its own put. Without a quorum, it asks the relay once to wait 10 s. 30 of 30 runs pass. | `TestRelayBehindBrokenLinkServesClientWithoutQuorum` |
| rec5, short terms | Kind 1, down to terms of about 1 s | A leader that follows a short term replicates silences from 1 s on. | `TestShortTermsEndOnlySilentSessions` |
| rec5, one change | Open | A new leader cannot tell a crashed client from one that waits on a dead connection. `TestSilentSessionOutlastsConnectionTimeoutAfterLeaderChange` requires the grace that this row lists. | `TestSilentSessionEndsOnTimeDespiteLeaderChanges` |
| order3 | Open | Waiting 10 s for a vote instead of 5 s still failed 7 of 10 runs. A vote, the new leader's first entry and the commit can each wait for two syncs, which is 24 s of the 30. | `TestElectionWaitsForVoterWithVerySlowDisk` |
