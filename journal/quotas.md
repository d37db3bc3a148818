# Quotas across shards

## Problem

A volume's files are spread over all shards, and no transaction spans shards. A limit on their total size must not slow
down overwrites, and must never refuse the operations that free space.

## Options

Every shard keeps the sum of each volume's block counts, which changes only when a file's block count does.

| Option | Assessment |
| --- | --- |
| Divide the quota among the shards, and move the shares on demand | Exact, but a large write waits while another shard holds the free space. [Built later](bugs/known41-quota-overshoot.md), and used from feature level 2 on. |
| Leaders copy the other shards' usage periodically | Reasoned only. It overshoots by a period's writes, and must find the changed volumes among 100,000. |
| Refuse in the request handler | Reasoned only. The handler cannot tell a resent commit that has applied, or see the commits ahead of it in the log. |
| The leader writes "quota minus the other shards' usage" into the command | Built. Every server has a replica of every shard, so this needs no message and no task. The state machine decides, after the duplicate check. |

With the last option, 8 writers on 2 shards stopped at 202 of 200 blocks.

The counter has 128 bits. Holes count, so 65,536 sparse files of the largest size would wrap 64.

## A livelock

A combined commit that grows the file is refused as a whole, although a truncate or an overwrite in it must succeed. The client
already retried a truncate alone after a full disk, so I extended that retry to every mutation. With four appenders at the
limit, a truncate then took 30 s and the appenders timed out. A full disk fails before the commit, but a quota fails in it,
which ends the lease. The retry was redirected to the queue, where it joined another refused batch. Now the client queues
again for a lease without a batch.

## Cost

Commits that do not touch the edge block pay nothing. The others read the quota from the local replica of the cluster group,
and, if there is one, the usage from each other shard. I compared the `truncate` workload, where every commit does so,
without and with a quota: 32 clients, 4 shards, 3 s, alternately, at a load average of 34 to 64 on 32 cores.

| Run | No quota, operations/s | Quota | Ratio |
| --- | --- | --- | --- |
| 1 | 7,052 | 5,448 | 0.77 |
| 2 | 6,274 | 5,926 | 0.94 |
| 3 | 8,930 | 7,197 | 0.81 |

The runs are noisy, but all point one way. My guess, not profiled, is that those reads wait for the other shards' apply
locks. Caching the sum for some milliseconds should remove that, at the price of a larger overshoot.
