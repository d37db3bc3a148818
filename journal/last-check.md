# The last check of feature level 4

Models ran all of it, on one busy 32-core machine. After b454dbbe, the product changed by the fixes of flaky4 to flaky6, lone2, page12, copy7, copy8, switch2 to switch5 and epoch1, which models then tested one by one. [Its cost](cost-of-level-4.md) was measured separately.

| Check | Commit | Result |
| --- | --- | --- |
| Recorded calls under faults, by two models that wrote none of the code | 49c4e970 to b454dbbe | Six runs of an outside checker, with restarts and storms, had 842,481 calls and 956 faults, and no loss or wrong answer. Two of them report a violation: the checker planned a `move-shard` from a stale status, and it was rightly refused. The first of those skipped its check of corruption. |
| Recorded calls with full disks, and of SMB and mappings, by two more such models | 0d42861d | Eight runs had 1,334,793 calls and 630 faults, five with full disks. Five others had 196,617 calls of SMB, mappings, mounts, WebDAV and `cp` under 109 faults. None had a loss or wrong answer. Two of the eight had errors and stalls: one showed full1, and in the other the harness restarted a server late. The second checker was relaxed once, because a load may miss an unacknowledged write. |
| Clock jumps, drives, `--write-back`, WebDAV and interrupted procedures | b454dbbe | 30,350 calls pass. |
| A rolling upgrade of two sites from 1509c7b3, under load and with the mirror running | b454dbbe | 16,874 calls, 32 restarts and 4 switches pass. |
| The 266 scripts | c667de38 | 248 pass. The others are [13 with an outdated trigger or a limit](regression-scripts.md), [site5](bugs/site5-interrupted-switch.md), whose trigger is gone too, and the open acl7, site11, fs7 (wb1) and lin4. An earlier run showed that raft2 had regressed, which is fixed. |
| Their controls | c667de38 | 256 pass. The other ten are among those 13. |
| `TestSeeds` | 77d5f05f to b454dbbe | 10,000 seeds pass, the last 2,500 on b454dbbe. |
| `TestRandomHistories` | da603d2c to b454dbbe | 1,999 of 2,000 seeds passed. Seed 11 showed [a loss](bugs/site41-failback-loses-keys-of-snapshots.md), which is fixed. All 2,000 ran again after that fix, and pass. |
| 64 fuzz targets, for 30 to 120 s each | efaf688e; two on b454dbbe | 7 million inputs found no fault of the product, and [one of a target](bugs/fuzz-archive-empty-file-id.md). The four that start a cluster for each input ran only about 30. `FuzzClientRequests` twice stopped as hung on an input that passes alone in 5 s, presumably by Go's limit of 10 s. |
| pjdfstest, fsx and SQLite, with `--leases off` and with `--leases on --write-back` | bbb69384 | Each mode passes 8,798 checks and 30,000 operations, and SQLite lost none of 630 commits. smbtorture passes 56 of 71, as documented. |
| The archives of 7213ce6, 3236469, 2009b4a and 1509c7b3, and those of level 4, which da603d2c wrote | c667de38 | All open. Level 4's lack the tombstones of large holes and deferred retirements. |
| The README's commands in a fresh clone, on 2 cores with an empty build cache | bbb69384 | Both pass. The demo took 324 s and the tests 987 s. |

The recorded calls do not cover nonces, and cover access, backups and sites only in part. Other models tested access and sites with their own scripts.

## Question for many machines

With huge pages restored and the later fixes, is the main job's p99 at full size that of 1509c7b3? And does the backlog after a leader's kill at 40,000/s stay below
[the 7.5 s](full-size-time.md#at-the-limits) that two shards with one successor caused? A smaller cluster [could not tell](bugs/heap2-huge-page-advice.md#result), so the size is that of [the earlier runs](full-size-time.md#method).

## At full size

Four pairs at 40,000/s alternated, the new build first: 49c4e970 in the first pair, and 3024c989 on other machines in the rest. Each run measured 20 s on a new cluster, with one device for all processes. No result had a failed call or a wrong answer.
I lost two more pairs and three kills, because I returned their machines before I had seen that the copy of the results had failed.

| Median process | Pair 1 | Pair 2 | Pair 3 | Pair 4 |
| --- | --- | --- | --- | --- |
| p50, ms: new / 1509c7b3 | 19.5 / 28.8 | 41 / 562 | 55 / 64 | 54 / none |
| p99, ms | 51 / 108 | 145 / 7,631 | 550 / 989 | 2,109 / none |
| Mutations/s, all processes | 39,928 / 39,609 | 39,777 / 30,900 | 39,791 / 38,836 | 37,608 / none |
| CPU µs per mutation: client | 944 / 928 | 1,207 / 1,317 | 1,315 / 1,196 | 1,179 / none |
| Metadata | 253 / 285 | 289 / 341 | 302 / 301 | 302 / none |
| Storage | 828 / 917 | 1,045 / 1,250 | 1,108 / 1,135 | 1,036 / none |
| **Most CPU time that a metadata machine lost to its host, %** | 6 / 36 | 14 / 43 | 25 / 27 | 57 / 42 |

In the last run of 1509c7b3, no process of `mixed` had finished 20 s after the measurement, when the run was ended.

**The doubled p99 did not return, but no gain is established.** The new build was faster in each pair. The hosts decide more than the build, though, and in pairs 1 and 2 they took far more from 1509c7b3. Only pair 3 had like hosts.

The one run with calm metadata machines, the first, had median round trips of 2.4 ms to a storage server, 3.3 to a metadata server and 3.4 between those, and syncs of 0.5. So its loaded limit is 12.5 ms, and a typical mutation took **1.6 times** that.

| ms | Share that has it | p50: median process / 90% / last | p99 | Mean | Mean in the slowest 1% | Loaded limit |
| --- | --- | --- | --- | --- | --- | --- |
| **A mutation** | | **19.5** / 34 / 102 | **51** / 119 / 604 | 28.2 | 99 | 12.5 |
| Wait for the load generator | 100% | 0.3 / 0.4 / 2.1 | 1.6 / 6.8 / 453 | 1.6 | 21 | 0 |
| Handshake | 2% | 3.5 / 7.9 / 27 | 11 / 35 / 116 | 0.1 | 1 | 0 |
| Lookup of a base | 13% | 3.7 / 7.6 / 25 | 13 / 33 / 80 | 0.7 | 3 | 0 |
| Get | 87% | 2.4 / 6.2 / 25 | 8.4 / 33 / 73 | 3.9 | 8 | 2.4 |
| Put | 97% | 4.2 / 8.6 / 27 | 15 / 38 / 81 | 6.3 | 16 | 2.9 |
| Commit | 97% | 11.1 / 15 / 32 | 30 / 44 / 94 | 13.3 | 31 | 7.2 |
| A file's queue | 15% | 4.4 / 10 / 37 | 50 / 113 / 277 | 2.1 | 17 | 0 |
| Lost attempts | Under 1% | 17 / 26 / 66 | 31 / 76 / 158 | 0.1 | 2 | 0 |

The median metadata, storage and client machines were 45, 47 and 58% idle, and spent 31, 32 and 21% in the kernel. The slowest client machines lost 30 to 47% to their hosts.

**A leader's kill at 40,000/s** (one run). Its two shards had new leaders after 0.1 and 0.4 s, on different servers, and the median process's longest call took **1.0 s**. The server started 10 s later, and got its shards back after another 10 s.
It handed them on as starved after 1 s, and that cost 1.7 s. So the target of 1.5 s is met for the kill and missed for the return. The slowest process was 3 s behind before the kill, and 11 s at most.
