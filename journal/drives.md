# Several drives per storage server

## Problem

A server had one data directory. With 44 TB that means RAID, which duplicates the cluster's replication, or a stripe in which one failed drive
loses 26 TB. Refilling that takes 28 hours.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| One server process per drive | Possible before. With 12 drives, 80 servers become 960, each with a certificate, heartbeats, feeds and a connection from every client. |
| One index, with segments on all drives | The drive of the index would still lose the server. |
| A store per drive, with each fragment on any drive | Balances perfectly. But each lookup asks every store, and a failure makes every group differ from the maps, so all are listed. |
| **A store per drive, with each group on one** | A put and a get touch one store. A failure lists only that drive's groups. With 77 groups on 12 drives, the fullest drive has 9% more than the mean. |

A fixed function from group to drive fails when a drive returns: its groups have been refilled elsewhere, and either side can hold the only copy of a
block. So a group has a primary drive and any number of other holders, and a background task moves fragments to the primary. That one mechanism also fills
a new drive, spreads a directory of the first release, and continues after a crash. No layout is stored: at a start, the drive with most of a group's data is its primary.

## Races that shaped the code

- A fragment can move between two lookups. Readers search the primary last, and again if the holders have changed.
- A put can finish on a former primary that was found empty. I first failed such a put. The model test then found deleted blocks that
  came back, because the deletion had missed that drive. The drive now becomes a holder again before the put is acknowledged.
- A deletion can fall between the read and the write of a copy, which would bring the block back. Changes wait for the batch, which is about 4 MiB.
- A copy keeps its operation. Otherwise a put that can still commit would be taken for garbage.
- The source is erased and not just deleted, since a later truncate would not find it. That writes the moved bytes twice.

## Missing is not unavailable

A server first answered `DataMissing` for the blocks of its failed drive. In one of 200 simulation seeds with extra drive faults, syncs failed on all three
servers, and a reader was told that intact data was missing. The same answer lets a move finish without the block, and the returning drive's only copy is then
erased (`TestMoveWaitsForOnlyCopyOnRemovedDrive`). The answer is now `Unavailable`, until the group is repaired or the drive is replaced.

## A failed drive must not end the process

Pebble panics when it cannot write its manifest or sync its directory, and its source says that it cannot unwind such a failure. Blocking that
goroutine would keep the directory locked against the replacement. So a file system wrapper reports the error to the store, lets Pebble see success, and
from then on writes no manifest and removes no file.

The first trial on real file systems found that a failed drive could not always be unmounted. Pebble never closes its unused write-ahead log, and after
errors it also leaves manifests and tables open; they were closed only when Go's garbage collector finalized them. The store now closes them.

## On real processes

A directory that the first release had written got two more drives, which were ext4 on loop devices, under `mixed` at 300 mutations/s with 160 MiB of files.
One run:

| Step | Result |
| --- | --- |
| The second file system is shut down, and returns `EIO` | `status` warned and was healthy again within 2 s. That drive held 85 of 256 groups. |
| It is unmounted, and a new one is mounted | It had its 85 groups again within 11 s. |
| The whole run | No error or wrong answer, no restart, and the slowest call took 75 ms. `fsck` found three good copies of every block. |

## Not done

A drive that hangs still marks the whole server as down, because a put that waits for it blocks its connection's reader. Moves balance the number of
groups and not their bytes, so they suit only clusters whose groups have many stripes.
