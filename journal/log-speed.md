# The shared log, small files and appends from mounts

## Problem

[After the fast path](fast-path-result.md#slower-workloads), `shared-log` ran at 0.71 and `small-files` at 0.79 times the third release's rate. Figures are from an idle VM with 32 vCPUs, three alternating runs, unless they say otherwise.

## The shared log

Each commit's `bench` against the other's servers showed that the servers were the cause, not the SDK. The new client here already decrypts a batch on several cores, and appends to a draft in place.

| Appends/s, 2,000 clients | Released servers | New servers |
| --- | --- | --- |
| Released client | 30,912 / 41,494 / 42,768 | 30,803 / 30,383 / 30,978 |
| New client | 41,607 / 48,424 / 45,353 | 31,281 / 33,022 / 32,674 |

Two executors read and answered all clients. The combiner's connection shares one, so its commit, and each wakeup of the goroutine that writes its grant of 4 MB, waited for a turn with hundreds of socket calls.

| Second series, with timing output | Appends/s | From a grant to its commit, ms |
| --- | --- | --- |
| Released servers | 14,913 (busy host) / 42,606 / 43,588 | |
| The grant precedes the replies, and both leave the queue's mutex | 30,940 / 35,211 / 38,208 | 26 / 20 / 21 |
| **And one goroutine writes the replies of a large batch** | 46,743 / 45,340 / 42,018 | 14 / 15 / 15 |
| Three goroutines instead | 43,832 / 40,448 / 38,611 | 16 / 18 / 18 |

A batch of 1,000 now takes about 21 ms: 6 for the transfer, 2 to decrypt, 1.4 to draft, 3 to put, 3 in Raft, and 2.5 for the next grant. Sending the next batch's copies during the commit would hide the transfer, and is untried.

## Small files

`WriteFile` took four steps: the lookup of its path, the put, the commit and the creation. The release's `bench` skipped the first. After four creations in a row, the put now overlaps the lookup. The commit waits for it, because
committed contents of a wrong prediction would count against the quota.

| Files/s, 16 clients | Released servers | New servers |
| --- | --- | --- |
| Released `bench`, without lookups | 2,659 / 2,868 / 2,852 | 2,568 / 2,612 / 2,773 |
| New `bench` | | 2,389 / 2,439 / 2,403 |

**That is 0.84x, so the regression remains.** About half of it is the servers', measured before Raft's rounds stopped waiting. The overlap was not timed alone. Committing and creating in one Raft entry would
remove a step, but needs the file in its volume's shard, and was not built.

## Appends from four mounts

The kernel allows one append per file and mount, and the four formed two alternating batches. A batch of up to 64 now waits for the clients of the last one, if those came back within a lease's duration before.
In the simulation, an append's share of a commit falls from 1/2 to under 1/3. On a machine with a load average of 30 to 67, real mounts ran at 1.17x, 0.97x and 1.27x in three series of four runs, whose ranges overlap. Half that wait gained nothing there.

## The mount against CephFS

[The table](../docs/mount-performance.md) misses the targets for mailboxes (3x), documents (2x), appends (2x), `dd` (1x), `git clone` (1x), `git status` and `rm -r` (2x). Only `grep -r` meets its own. Nothing was changed for large writes or for
mounts without leases. A lone write with `fsync` ran at 1.26x the third release's rate in one pair of runs, and at 0.87x and 0.88x by the medians of two series of four pairs, whose ranges overlap. So it is probably 12% slower, and the cause is not known.
