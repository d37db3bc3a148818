# Snapshots

One `rm -rf` destroyed 400 files in 0.1 s, and getting them back took a full backup and a second cluster. A snapshot must be one cut over
the shard of the tree and the shards of all files, cost nothing in proportion to the volume, and cost volumes without snapshots nothing.

Real times below come from a shared 32-core machine at a load average of 70 to 680, so only large ratios mean anything.

## The cut

Only the last option was built. The first is in the model; the other two were rejected by argument.

| Option | Why not |
| --- | --- |
| Each shard cuts when it hears of the snapshot | A journal write can follow one shard's cut, and the database write that it precedes can beat another's. |
| A timestamp in the future | The result would depend on clocks (I5). |
| Cut at once, and delay acknowledgements until all shards have cut | Readers see the unacknowledged write and can act on it. A resent request gets its outcome from a new leader. |
| Freeze every shard, then cut every shard | Chosen. A frozen shard answers `Overloaded`, which clients of the first release already retry. |

A shard thaws by itself after 1 s and then refuses the cut, so a timeout costs the snapshot and never its consistency.
`model/snapshot.pml` has 84,658 states with three shards. It fails without each of four safeguards. The least obvious is that garbage
collection must obey the freeze: the tree's shard can be cut, unlink a file and outlast its grace period while the file's shard is paused.

The freeze and the newest snapshot's ID are appended to the record of the key epoch fence, which every commit read already.

| Simulated sync | Slowest of 20 creations | One writer: median | Its slowest write without snapshots | With them |
| --- | --- | --- | --- | --- |
| 1 ms | 18 ms | 5.7 ms | 6.9 ms | 20 ms |
| 10 ms | 81 ms | 24 ms | 25 ms | 64 ms |

**A test that could not fail.** The simulation checked that each snapshot has a prefix of one client's writes to all shards. With the freeze
disabled, it passed 16 of 16 seeds: the cuts leave together, and all land within one write. Now every second snapshot has one cut delayed by
150 ms. The same mutant fails 16 of 16, and the real code passed 100 further seeds with 1,867 snapshots.

## Versions

A stamp in every inode, entry and file record would have changed three stored formats. Instead one undo log serves all keys: the first
change after a cut stores the old value, and an old file state takes an ordinary pin. Storage servers did not change. On a cluster that the first
release had written, 401 files were snapshotted after the upgrade, removed and restored byte for byte. With the files removed again, storage was
empty 17 s after the snapshot's deletion.

**Wrong guess: pins scale.** They were built for a few short readers, and a retained extent lies right after its page. `BenchmarkSnapshots`
rewrites each block of a stripe after each of 100 snapshots. Ranges over three runs:

| | No snapshots | First version | Now |
| --- | --- | --- | --- |
| Lookup of the live stripe | 0.10-0.19 ms | 13-16 ms | 0.09-0.16 ms, by point reads of the pages |
| Lookup in the oldest or newest snapshot | | 17-23 ms | 0.3-0.6 ms: a seek to the generation, until each block is decided |
| Sweep commands to drop the oldest | | 399 | 5: the sweep ends at the next pinned generation |
| Applying a commit, which here always retains a block | 5-8 µs | 8-16 µs | 8-12 µs |

`mixed` with 64 clients and 128 MiB, alternately on new clusters: 7,891, 5,099 and 6,714 operations/s without snapshots, and 6,851, 6,353
and 6,532 in the 10 s after 100 were created. The medians differ by 3%, but the noise is too large to show that the loss is below 10%.

## Schedules

Retention counts snapshots, because a rule by age deletes all of them after an outage or a clock jump. A due time that a fast clock has
set would stop a schedule, so idle ticks search for those. A volume's ID sets its phase.

100,000 hourly schedules are 28 creations a second. In the simulation, 1,700 schedules of one minute give the same rate, and none fell
behind. A writer of another volume kept its median with syncs of 1 ms, and went from 24 to 30 ms with syncs of 10 ms. 100,000 volumes were not run.

## Holds and deleted volumes

"Two administrators" means little if one can invite the other, so a hold records the volume's administrators when it is placed.

Delaying every `volume delete` would break scripts that reuse a name or expect erasure. Freeing the name at once does not work either, because
clients refuse an earlier volume of a name once they have seen a later one. So only a volume with snapshots waits, and it keeps its name.

## Backups

Windows in the order of file ID let two backups merge in one pass, so restoring did not change. One run each, with files of one block:

| | 5,000 files | 50,000 files |
| --- | --- | --- |
| Of the live volume | 1.8 s, 65 MB of memory | 17 s, 196 MB |
| Of a snapshot | 3.4 s, 46 MB | 23 s, 47 MB; 242 MB of output |
| Increment with 100 new files | | 20 s, 45 MB; 34 MB of output |

So an increment saves data but little time for small files: it still asks for each inode twice, and writes the whole tree. The shards' index
of versions lists exactly the changed keys. [Increments now use it](incremental-backups.md).
