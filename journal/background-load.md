# The main job beside background work, and with 500 storage servers

Snapshots, schedules, maintenance and the size of the cluster each had a budget that nobody had measured.

## Beside background work

`deploy/benchmark/mixed_beside.sh` at `6158b66` and its parent, which differ only in that script. An idle machine with 32 vCPUs ran 4 metadata servers
with 3 replicas, 6 storage servers and 256 clients. Each run had a new cluster and lasted 20 s, and the scenarios alternated. No run had an error or
a wrong answer, and `fsck` was clean after each.

| Beside `mixed` | Closed loop, mutations/s | Ratio to the same round | Budget |
| --- | --- | --- | --- |
| Nothing | 15,767 / 18,377 / 17,421 | | |
| 100 snapshots of the busy volume | 15,212 / 18,312 / 15,123 | 0.96 / 1.00 / 0.87 | 0.9: met in two runs |
| 1,667 volumes with a snapshot each minute | 17,895 / 18,408 / 17,059 | 1.13 / 1.00 / 0.98 | Met |

The ratio of 1.13 shows the noise, so 0.87 does not prove a cost. The snapshots were taken during the warm-up, and the last at the start of the
measurement, when every file needs a new version. The schedules create and drop 28 snapshots a second, as 100,000 hourly ones would. A catalog of 100,000
volumes was not built.

| At 8,000 mutations/s | p50, ms | p99, ms |
| --- | --- | --- |
| Nothing | 5.7 / 5.4 / 5.4 | 16 / 14 / 15 |
| An emptied storage server, a shard move, and erasure after 10 s | 6.8 / 6.0 / 6.3 | 52 / 79 / 27 |

The budget of twice the p99 is missed in two of three runs. The scenario is harsher than steady maintenance in two ways: it includes the kill
of the server, and all servers share one disk, on which repair may take 256 MiB/s. It is milder in two others: the shard is small, and scrub runs at its
default pace. I did not separate these causes.

## 50 and 500 storage servers

`deploy/benchmark/many_servers.sh`, with 3 metadata servers, 4 shards, and 32 clients that offer 2,000 small writes a second. The data was in memory.
One run each, at a load average of 150, so latencies mean nothing.

| Storage servers | 50 | 500 |
| --- | --- | --- |
| Healthy after | 2 s | 10 s |
| Idle bytes/s per storage server | 578 | 562 |
| Idle metadata CPU, ms/s | 337 | 1,845 |
| Metadata CPU per mutation, the idle share included, µs | 960 | 1,034 |

Both budgets of 1.5 times are met, but the second only weakly: the larger cluster saturated the machine, and queues make batches. Each storage
server polls each shard twice a second, which costs about 3 ms of metadata CPU time per second here. That grows with servers times shards. One poll
per metadata server, for all the shards that it leads, is the next step.
