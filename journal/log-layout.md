# Log layout

## Problem

A small write waits for two syncs in a row: its block on the storage servers, then its commit in the
Raft log. In a first measurement a sync took 577 µs on a growing file and 253 µs on one that was
already written, so the file layout is worth about 0.65 ms of a write whose floor is 0.93 ms. The same
log must also carry 1 MiB puts at the disk's rate, and must recover correctly although a recycled file
is full of valid-looking old records.

All figures are from a 32-vCPU AMD EPYC virtual machine with ext4 on a virtio disk. "Busy" means a load
average of 30 to 50 from other programs; compare those figures only within a table.

## Small appends

A throwaway program appended and synced, with the modes alternating. p50 in µs of three runs, busy:

| Mode | 1 block (4,282 B) | 8 blocks |
|-|-|-|
| Growing file | 775, 1046, 1567 | 1072, 1651, 1627 |
| `fallocate` first | 510, 812, 1994 | 1371, 1508, 1347 |
| Growing, with 256 KiB of zeros written ahead | 197, 307, 844 | 1427, 567, 771 |
| Recycled file | 190, 247, 878 | 1298, 574, 896 |
| Recycled, `O_DIRECT` and `O_DSYNC` | 216, 277, 609 | 962, 388, 724 |

Recycling helps only once segments are being removed, so not on a new cluster or one that is filling
up. Writing zeros ahead gets the same median there: one sync in 60 changes the file size. It needs no
preallocated segments, so a new store opens in 13 ms and takes 3 KB, plus its ballast. The log does
both. `BenchmarkAppendAndSync` on an idle machine, mean µs of three runs:

| Record | New files | Recycled files |
|-|-|-|
| 128 B | 198, 171, 220 | 188, 171, 216 |
| 4 KiB | 228, 199, 222 | 224, 193, 228 |
| 1 MiB | 2235, 1904, 2148 | 1303, 1383, 1332 |

I expected recycling to matter for small records. With the zeros it matters only for large ones.

Direct I/O was about even for one block and 20-30% faster for eight. I rejected it, by reasoning and
not by an end-to-end run: a small write first reads the block's previous version, which is usually
recent, and with direct writes each of those reads would go to the disk, for about as long as a sync.

## Large appends

Milliseconds per 8 MiB batch, p50 of three runs, busy:

| Mode | Files deleted between runs | Files kept |
|-|-|-|
| Growing: write, then sync | 45.5, 44.5, 45.0 | 46.8, 46.6, 35.2 |
| Growing: start writeback after each MiB | 8.0, 9.8, 8.6 | 7.1, 43.6, 16.6 |
| Growing, direct | 14.3, 13.1, 11.4 | 9.8, 10.5, 7.9 |
| Recycled: write, then sync | 7.6, 8.2, 7.9 | |
| Recycled: start writeback after each MiB | 5.9, 5.7, 5.8 | |
| Recycled, direct | 10.9, 11.3, 8.5 | |

The first column suggests a fivefold gain from `sync_file_range`. That is wrong: the second mode ran
right after the first had freed its pages. With the files kept, it was as slow as the first in one run.
The likely cause is that this virtual machine returns free memory to its host, so a new page-cache
page costs a fault there. The recycled rows show the true gain, about 1.35x.

In the store, `BenchmarkSequentialPuts` on an idle machine went from 300, 1234 and 894 MB/s to 1270,
1546 and 1523 MB/s. That change also stopped truncating a full segment when sealing it, which saves
one journal commit per segment; I did not measure the two separately, and the 300 was the first run on
cold memory. In the first measurement, one direct writer of a recycled file reached 1.6 GB/s.

Direct I/O for large batches, or dropping their pages after the sync, would avoid the cost of cold
memory. Neither was built: both make the first small overwrite of each block of a new file read from
the disk, and small overwrites are the main job.

## Telling a torn tail from damage

These options were only reasoned about.

| Option | Why not |
|-|-|
| Stop at the first invalid record | A flipped bit silently drops every acknowledged record after it. |
| Call it corruption if a valid record follows | A crash can keep a later page of a batch and lose an earlier one, so a healthy server would refuse to start. |
| Align each batch to 4 KiB, with a batch header | A batch of one 4,282-byte record would take 8 KiB. |
| Tag records with the segment number | A client chooses the bytes of a payload, and could plant a record for a future number in a file that is later recycled. |

Each header instead records how much of the segment was synced when it was written, and carries a
random salt that is in the file name. An invalid record below the highest such size is corruption.
Recovery never appends to the old segment; it seals it by a rename, so a second crash cannot join new
records to the remains of the first. The length is in the name because compaction removes segments in
any order, so a later segment cannot vouch for an earlier one.

`TestCrashKeepsPrefix` crashes before random file operations, those of recovery included. Three planted
bugs were each caught: a constant salt, a durable size of 0, and a missing sync.
