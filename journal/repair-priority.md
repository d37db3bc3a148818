# Repair before writers on a nearly full cluster

## Problem

Under saturating overwrites at 85% full, 207,000 fragments lacked their third copy, with no fault. A server that was short of space refused its copy, and the put succeeded
on the other two. The repair then met the same shortage and backed off, while writers took whatever compaction freed.

## Options

| Option | Assessment |
| --- | --- |
| Let repair use a part of the reserve | Reasoned about. Repairs come in bursts, so writers would still take the space between them, and truncates would lose theirs. |
| A put needs all three copies while a server is short | Reasoned about. One small or slow server would then stop its groups. |
| **A repair waits for space, and meanwhile its server refuses new puts** | Built. Writers stop once two servers of a group repair. |

Three servers of 610 MiB ran `small-write --uniform-offsets --clients 128 --data-size 460M` for 40 s, once each, on a shared 32-vCPU VM. `status` was sampled every 4 s.

| | Under-replicated fragments, median (peak) | Writes/s | p99 | Errors |
| --- | --- | --- | --- | --- |
| Before | 20,000 (36,512) | 1,197 | 1.2 s | 0 |
| After | 700 (5,475) | 1,296 | 2.8 s | 0 |

What remains is about the writes of the 1.5 s before a missing copy is fetched. If only one server of a group is short, writers do not slow down, and it repairs as fast as it frees space.
