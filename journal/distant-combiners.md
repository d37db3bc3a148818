# A shared log whose clients are all far away

## Problem

On [separate machines](scale.md), 200 clients 30 ms away made 533 appends/s to one log, at a p50 of 337 ms. A batch should take
one round trip, and an append two batches. The simulated network and the delaying TCP proxy have no congestion window, so I used
neither: two network namespaces, joined by a pair of TUN devices that hold each packet for 15 ms (MTU 1,500, BBR, no limit on
bandwidth). That gave 560 appends/s at 350 ms on the first try.

## Cause

A queued append is padded to 4 KiB, so the grant for 100 of them is 420 KB. It went to a different client almost every time,
whose connection had carried only single appends and was in TCP slow start. A trace of the leases showed 430-540 ms for 511
operations on a new combiner, and 100-140 ms on one that had just carried a batch. The rule for choosing made it certain: a client
reports the duration of its last commit as its round trip, so whoever has combined looks slower than whoever has not.

## Options

| Option | Result |
| --- | --- |
| Pad less | Only reasoned about. The sum of the sizes would reveal the log's length. |
| Prefer a recent combiner among a batch's clients | Only reasoned about. It needs that client to append again at once, which only a benchmark does. |
| The combiner offers to take the next batch, without an operation of its own | Built, as the **standby**. |

[The first design](combining.md) had rejected a lasting combiner, because it needs a second slot and could deadlock. Nobody waits for a
standby's slot, so it cannot. An offer names the lease under which it is made, so a delayed copy is declined. It ends 250 ms after that
lease, and a client stops offering 30 s after its own mutation. `Close` finishes the batch in hand. A client that dies instead costs
the others 1 s, as any combiner does, but for a longer time.

## Measured

One guest with 32 vCPUs, 3 metadata and 6 storage servers, appends of 50-500 bytes for 5 s after 2-4 s of warm-up, all read back. Three
alternating runs. Other jobs kept the load average between 100 and 230, which decides the spread at 2,000 clients.

| Clients 30 ms away | Before: appends/s | Longest wait, ms | After: appends/s | Longest wait, ms |
| --- | --- | --- | --- | --- |
| 2 | 26 / 26 / 26 | 86 / 89 / 85 | 25 / 26 / 25 | 125 / 80 / 88 |
| 20 | 192 / 182 / 188 | 167 / 145 / 159 | 196 / 195 / 180 | 143 / 186 / 197 |
| 200 | 440 / 449 / 480 | 486 / 524 / 440 | 1,578 / 1,559 / 1,258 | 165 / 187 / 351 |
| 2,000 | 819 / 125 / 921 | 6,252 / 8,603 / 4,230 | 6,553 / 2,662 / 5,120 | 381 / 1,370 / 621 |
| 2,000 that pause for 1 s on average | 307 / 717 / 1,282 | 7,857 / 7,329 / 792 | 1,802 / 1,763 / 1,790 | 168 / 287 / 152 |
| 200, beside 20 nearby ones | 4,327 / 2,382 / 4,158 | 78 / 432 / 91 | 4,609 / 3,699 / 2,847 | 63 / 140 / 216 |
| The 20 nearby ones | 2,265 / 1,101 / 1,989 | 36 / 260 / 48 | 2,626 / 1,624 / 1,134 | 22 / 71 / 106 |
| 200 nearby ones alone | 13,128 / 5,219 / 14,024 | 71 / 192 / 50 | 13,361 / 14,150 / 10,441 | 46 / 47 / 64 |

The three rows with a gain include the third correction below, and the others only the first two. The longest wait of the warm-up, in which 2,000
clients open their sessions at once, was 2.0-3.1 s after and 4.2-15.3 s before. I did not time the standby and the batch limit separately.

A batch of 100 still takes 60 ms and not 35. One run with Reno, which does not pace, made 2,141 appends/s with 200 clients and 267 with 20, against
1,541 and about 190 with BBR. So I attribute the rest to BBR spreading each grant over part of a round trip.

## What went wrong

1. **The standby lost to clients in slow start.** Its smoothed round trip includes its own batches, and reached 62 ms, twice a rival's. It
   now reports its shortest.
2. **The guard against a link that has become slow kept the lease rotating.** A rival won if its round trip was under an eighth of the last
   lease, which is true after every slow start: 870 appends/s with 2,000 clients. The fraction is now 1/32.
3. **The batch limit followed the whole lease, with the shard's delay.** An overloaded shard would get smaller batches. One run on a saturated
   machine made 1,319 appends/s; I did not prove that this was its cause. The limit now counts the time until the commit arrives.
4. **A lone operation bypassed the standby.** With groups of 1 and 19 clients, the one held the lease for a round trip of its own in every cycle.

## Found on the way

Both tests failed with "outcome unknown" before the change.

- **A slow link stopped the file for good.** A combiner renews its lease only once it has the whole grant. At 4 Mbit/s, 400 operations take 3 s, the
  lease of 1 s expires, everybody submits again, and the next combiner gets the same grant (`TestBatchesFitTheCombinersBandwidth`). The limit of a
  batch now starts at 128 KiB, and follows the durations of the leases. A combiner still needs about 1.5 Mbit/s.
  Clients more than 250 ms away never get more than that first limit.
- **A long queue timed out while it advanced.** Only a lease older than 7 s counted as progress, so 130 appends of 64 KiB from 300 ms away, each of which
  runs alone, exceeded the 30 s timeout (`TestQueueThatAdvancesDoesNotTimeOut`). Any commit of the queue now counts.

## What is left

The padding makes the combiner download 4 KiB per append, so a laptop with 100 Mbit/s limits a log to about 3,000 appends/s. One client in the data
centre that appends to the log lifts that limit.
