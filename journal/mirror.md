# The mirror

**Problem.** A standby could be restored once and never refreshed, because a cluster accepts a volume ID once and a write ID never twice. The restore dropped snapshots, holds and people, and devices
that had seen a later key refused it. The options below were rejected by argument; only the chosen ones were built.

## One instant through any crash

| Option | Assessment |
| --- | --- |
| Spool each increment on the standby, and apply it forward | Every block is written twice. And failback needs a rollback anyway. |
| Apply in place, and roll back to a snapshot at the promotion | Chosen. A rollback is a round whose source is the standby's own checkpoint, so mirror, promotion and failback share one copy routine. |

The price is that the standby's live files are torn during a round, so it serves no read. A rollback also maps a version that a snapshot retains, which broke the invariant that each is referenced once.
Such a file gets a flag, and only then does a release look for another reference. Its generation must rise for the pins, while explicit times bind the primary's; the reseal count hides the difference.

The stream of an incremental backup was not reused. It has whole 1 MiB windows, and the main job changes single blocks of nearly every window. The mirror shares the listing of changed keys, and the fetch and put of a window.

## The catalog

| Option | Assessment |
| --- | --- |
| A backup's keyring pages for each changed volume | It lacks people, holds and schedules, and a volume could pin a group's record that has not arrived. |
| An index of changed keys | A page of it is no state that the primary ever had. |
| A scan, and then a log of all writes to chosen tables | Chosen. A new table costs one line. A purge frees a name, so it cannot be delayed; a deletion has its 7 days on both sites. |

Both clusters give a snapshot the same ID, so its catalog record is copied as it is. Hidden snapshots have the odd IDs in the upper half of a range, which lets a gate refuse them without any state.

## Traps

- **The trash returns write IDs.** A restored file brings back blocks whose deletion the standby has queued, and a put of a block that is still there succeeds without writing. So such a file, and any
  resumed round, first waits until storage servers lack its unreferenced blocks.
- **Skipping generations by a count collides.** Both sites can skip once from the same base. Each import therefore records the base of the standby's next site epoch.
- **A marker that any administrator signs would undo a revocation.** The device whose revocation was lost is still an administrator in the standby's chain. So a head file lists the administrators at that
  head. My first `mirror confirm` skipped a volume that had anyone's marker, which let that device lock the others out; the test found it.
- **An operator could erase a primary**, by promoting an empty standby and failing back. That was in the first version. A failback now needs the administrator's identity.
- **A snapshot of unmirrored changes is useless if their key was lost too**, because the successor's keyring replaces the old one. `fsck` on real clusters showed that, for the old primary's trash as well. Such a volume gets a backup.

## Left out

The trash and the file audit live in shards and have no versions, so a snapshot has no instant of them. They stay at their site. A round compares whole maps; the index of retained extents could narrow that to the
overwritten ranges, but not to those written into holes.

## Tests

`TestStandbyIsOneInstantThroughCrashes` kills the mirror, cuts its links and crashes servers and whole sites, promotes, and requires the tree that the primary had at the reported instant. It then fails back and repeats that.
It passed 120 seeds. Five planted defects were each caught: no rollback, no flag for shared versions, no wait for a file from the trash, no generation skip, and no question to the standby at a start.

## Measured

The figures are in [sites.md](../docs/sites.md#recovery-point-and-time). The lag and the promotion meet their targets. **The cost to the primary's p99 is 2.3 times, and misses its target of 20%.**

The first version had 4.5, 5.1 and 5.7 s at 10,000 changes/s, against 29 and 103 ms without the mirror. I suspected the shared disk, but with both clusters on tmpfs and separate CPUs, an 8-core primary at 8,000/s still had 3.3
and 1.3 s, against 109 ms. A profile showed the first cause, and a timeline the second:

- **Two database scans in every commit.** With a mirror, every changed file has retained extents, and the check for a [reused write ID](bugs/rev1-reused-write-id.md) scanned for them. That was 21% of the metadata servers' CPU
  time, all in the shards' serial appliers, and kept commits off the executors. Each page now lists two bytes of each retained write ID, so a commit reads one cached record. That applies to any volume with a snapshot.
  At 5,000/s on a busy machine, a change cost the metadata servers 482 µs before, 382 and 410 µs afterwards, and 342 µs without a mirror.
- **Bursts.** A round copied 15 s of changes in 3 s. It is now paced by the size of the previous one. The first pacer ran at its minimum rate until the interval ended, and then sent the rest of a larger round at
  once; the rate now grows with the excess.

On an idle 32-core machine at 10,000/s, all with the fingerprints:

| Case | p50 ms | p99 ms | Metadata µs | Lag s, median and most |
| --- | --- | --- | --- | --- |
| No mirror | 5.5, 5.1 | 31, 25 | 413, 401 | |
| Unpaced | 10.1 | 306 | 476 | 8, 17 |
| Paced | 11.2, 10.0 | 70, 57 | 463, 464 | 15, 27 |
| Paced; the standby on tmpfs and 8 of the cores | 6.5 | 86 | 462 | 15, 26 |

The median doubles because of the standby's share of the disk or the cores, as the last row shows. The tail does not: 14% more CPU time on the metadata servers, for three records and a fingerprint per overwritten extent,
raises the p99 of a typical second from 20 to 25 ms, and one second of 212 ms decides the total. I did not find what stalls that second; the runs without a mirror have one of 131 and 166 ms too. Pausing 20 ms between
sweeps gave 80 against 201 ms in one noisy pair, but had over twice the median and would slow every large truncate, so it was dropped. The freeze was not measured by itself, nor the 45 s of the confirmation.

After `force-rejoin` in the primary the mirror stops, because the standby may have the only copy of acknowledged changes. `TestMirrorStopsAfterForceRejoinOfPrimary` gets them back by a promotion and a failback.

A failback skipped the backup of a deleted volume whose key was lost. The fenced cluster now undeletes it first (`TestFailbackBacksUpDeletedVolume`).

An independent run of 14 promotions and 8 switches found every volume at an allowed instant. It also found [mirror1](bugs/mirror1-lost-revocation.md) and [mirror2](bugs/mirror2-held-snapshot-after-fork.md),
both after an unmirrored change of keys. A later run found [mirror3](bugs/mirror3-unlinked-inodes-after-fork.md), and a review [mirror4](bugs/mirror4-purge-ends-unmirrored-hold.md).
