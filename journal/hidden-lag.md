# A replica that did not know that it lagged

## Problem

Seed 54 of the simulation failed in 2 of 120 runs: a shard took no writes after all faults had ended, although the status was healthy. The logs of four more failures all showed
that a snapshot chunk of the cluster group had timed out after 30 s. Meanwhile its receiver had taken over the shard, whose leader also reads its own replica of the cluster group.

A server with a lagging replica is not meant to take over. But a replica learned the leader's commit index only from appends. One that waits for a snapshot gets only
heartbeats, in which Raft caps the commit index at what the follower has. So it reported that it had caught up.

## Options

| Option | Result |
| --- | --- |
| Shorten the chunk timeout | Reasoned: a large snapshot takes as long without any loss. |
| Add the commit index to heartbeats | Reasoned: it needs a new field, and so does not work beside servers of the first release. |
| **Count read indices as announcements, and request them before a takeover** | `TestServerAwaitingSnapshotDoesNotTakeOver` passes, and so did 1,002 runs of seed 54. A server that is not about to take over sends nothing more. |

## A server that already leads

At first, a server that already led a shard, or won its election, kept it while its replica of the cluster group waited for a snapshot. Now each follower of
the cluster group requests a read index every second. Once it has lagged for a second, it transfers its shards to random up-to-date followers: a fixed choice could
alternate between two stale servers. `TestServerAwaitingSnapshotHandsOverLeadership` fails without that.
