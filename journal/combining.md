# Contended files: compare-and-swap against flat combining

## Problem

Every append to a log rewrites its edge block, so all appends conflict. In the [baseline](baseline.md), 2,000 clients on
one file managed 101-137 appends/s and waited up to 23 s. Each loser had also read a block and put three copies of another,
so the cluster was at its busiest while it did the least.

## Both designs, measured

`bench --workload shared-log`, closed loop, one idle guest with 32 vCPUs, 3 metadata and 6 storage servers, the relay on
for both. Three alternating runs of 2 s (4 s for combining at 2,000). Compare-and-swap is the loop of the baseline commit
`37e39da`, with random backoff from 1 to 256 ms, put back behind a temporary switch.

| Clients | Compare-and-swap, appends/s | Longest wait, ms | Combining, appends/s | Longest wait, ms |
| --- | --- | --- | --- | --- |
| 2 | 432 / 563 / 556 | 2,177 / 2,008 / 2,049 | 457 / 561 / 572 | 8 / 6 / 8 |
| 20 | 430 / 496 / 460 | 2,220 / 2,263 / 2,324 | 3,700 / 4,575 / 4,472 | 8 / 8 / 7 |
| 200 | 300 / 329 / 318 | 2,986 / 2,863 / 2,918 | 17,818 / 20,445 / 20,856 | 23 / 20 / 17 |
| 2,000 | 205 / 217 / 223 | 11,125 / 10,519 / 10,306 | 29,915 / 29,692 / 31,165 | 115 / 113 / 98 |

For two clients compare-and-swap has the same throughput, but the longest wait equals the length
of the run: the winner has the new edge block in its cache and needs one round trip, the loser needs two, and so **the
loser never wins**. There is no client count at which it is the better design, so it is gone and has no switch.

## Both designs at 30 ms

Commit `383164a` has compare-and-swap again, as `PROTOTYPE=cas`, beside combining with its [standby](distant-combiners.md). To be fair to it, the
lookup carries the edge block, so a retry takes two round trips. An append gives up after 5 s, so that a run ends. The link is that of
[the coordinator's runs](coordinator.md#method) without a limit on bandwidth. Three alternating runs of 5 s on 6 shared vCPUs, all read back.

| Clients | Compare-and-swap, appends/s | Appends that gave up, with the warm-up's | Combining, appends/s | Longest wait, ms |
| --- | --- | --- | --- | --- |
| 2 | 27 / 26 / 26 | 1 / 1 / 1 | 26 / 26 / 27 | 104 / 105 / 122 |
| 20 | 26 / 27 / 27 | 15 / 18 / 17 | 208 / 204 / 206 | 136 / 179 / 135 |
| 200 | 25 / 22 / 21 | 304 / 296 / 295 | 2,004 / 1,274 / 1,621 | 162 / 500 / 202 |
| 2,000 | 13 / 7 / 4 | 3,903 / 3,961 / 3,970 | 5,770 / 4,369 / 6,713 | 623 / 769 / 398 |

Compare-and-swap cannot exceed one append per round trip, or 33/s. With 2,000 clients it sent over 1,100 metadata requests per append, against 1, and the
shared CPUs probably lowered its rate further. Its one advantage is the median with few clients, 35 ms against 74 for two, and that is the winner's alone: even with two
clients, an append starved for 5 s in every run. No combined append failed.

## Decisions inside combining

- **The combiner commits under its own queued operation ID.** My first protocol let a combiner keep its lease for further
  batches, with an operation ID of its own and a background goroutine. That needed a second slot per combiner, and could
  deadlock a client whose slots all waited in the queue. I dropped it before building it: a new combiner costs one read
  of the edge block, and the relay now sends that block with the grant.
- **One mutation path.** A direct commit is a batch of one. `draft` applies a list of mutations to a base, whoever wrote them.
- **The queue decides nothing about outcomes.** After any commit the batch goes back to the head of the queue, and the slot
  table says which operations applied. So success, conflict, a duplicate and a lost leadership share one code path. An
  operation that a successful commit left out (it hit a damaged block, or did not authenticate) is then run by its own
  client, which gets the real error.
- **A lease waits for direct commits in flight.** Otherwise the grant's state is stale at once, and a 1 GiB append finds
  that out after its upload.
- **An expired lease empties the queue.** If a process with 100 queued clients is paused, granting to the next in line would
  cost 100 lease timeouts. Telling everyone to submit again costs one, because only live clients do.
- **Renewal needs progress.** A combiner that reaches metadata but not storage stops renewing after 5 s.

## What went wrong

- **The slowest client kept being chosen.** The lease prefers the lowest round-trip time. In the starvation test a client's
  link went from 0 to 160 ms, and a truncate and a write took 2.26 s against the test's 2 s. The smoothed ping estimate
  grows by about a quarter every 5 s, so the client still claimed to be the fastest. It now reports the larger of that
  estimate and the duration of its last commit. The test's limit is unchanged.
- **A 1 GiB append was uploaded twice.** Among 64 small appenders on real processes (at a load average over 100) it took
  15.2 s, and the small appends waited up to 9.6 s behind it. Its first attempt had started from a cached length. Appends
  over 4 MiB now take the lease first. One later run, among 32 small appenders at a load average near 400, took 11.7 s. The small appends waited as long, and none failed.

## What is left

A batch is serial: transfer, open, apply, put, commit. With 2,000 clients the rate levels off near 30,000/s with 25 of 32
cores idle. Each queued append is padded to 4 KiB to hide its size, so at that rate the leader moves 120 MB/s in and out
for 8 MB/s of records. Opening a batch on several cores, or granting the next batch while one commits, would raise the limit.
