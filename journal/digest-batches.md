# Reconciliation after a power loss

## Problem

After 85 servers lost power, the cluster stayed below its offered rate for 15 to 20 s. Each storage server compared its 77 groups one at a time, on four workers, and for each read all nine feeds and asked all
nine shards for a [digest](group-digests.md). That made 142,000 linearizable requests, and the rate recovered within 2 s of their end. Each group also cost a pass over the queue of deletions with the feeds paused, and
an empty group was always listed.

## Options

| Option | Assessment |
| --- | --- |
| Pace the requests by the shards' latency | Reasoned about. The same work takes longer, and the cluster is not healthy until it ends. |
| Read the feeds once, then ask for each group in turn | Reasoned about. It halves the requests, but the cursors age, and the shard must move each digest back to them. |
| **Up to 128 groups share each step** | Built. A server reads each feed once, resolves its unconfirmed blocks in pages, and sends each shard one request. Only groups that differ take part in the next attempt. |

A shard stops answering after 250 ms, because a first digest is a scan, and the server goes on with the rest. So scans of large groups fall back to about one group per request, with one request per server and
shard instead of four. That case was not measured. Groups whose digests differ go back to the table, where all four workers list them as before. Empty groups are now compared like others. Until every metadata server
has feature level 4, a batch is one group.

## Result

3 metadata and 12 storage servers with 9 shards and 512 groups, many of them empty, and a round trip of 3 ms, on 4 cores of a busy VM. `mixed` offers 400/s. All servers are killed, and start 3 s later. One run each.

| After the start | Before | Batches |
| --- | --- | --- |
| `GetGroupDigest` | 6,156 | 117 |
| `ReadChanges` | 7,016 | 513 |
| `ListGroup` | 7,668 | 0 |
| Until a second has the offered rate | 8 s | 2 s |
| Until the backlog is gone | 16 s | 7 s |
| Until `status` is healthy | 8.1 s | 2.7 s |

On separate machines, the offered rate was back 4 s after the start (one run). `TestRestartComparesAllGroupsInOneRequestPerShard` counts the requests.
