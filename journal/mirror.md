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

The figures are in [sites.md](../docs/sites.md#recovery-point-and-time). The lag and the promotion meet their targets. **The cost to the primary's p99 misses its target of 20% by far:** 4.5, 5.1 and 5.7 s at 10,000 changes/s,
against 29 and 103 ms without the mirror. A third run without it had 7.1 s, while its CPUs waited 690 s for the host. On a shared machine at 2,000/s, one run each gave 47 and 122 ms.

I have not found the cause. A round is an unpaced burst of up to 256 windows with 32 puts each, and the standby shared the primary's cores and disk. The primary also retains each overwritten block, and sweeps those after
each round. A run with `--bandwidth`, and one with scheduled snapshots and no mirror, would separate the two. I did not profile the 45 s of the confirmation either.

A failback skipped the backup of a deleted volume whose key was lost. The fenced cluster now undeletes it first (`TestFailbackBacksUpDeletedVolume`).

An independent run of 14 promotions and 8 switches found every volume at an allowed instant. It also found [mirror1](bugs/mirror1-lost-revocation.md) and [mirror2](bugs/mirror2-held-snapshot-after-fork.md),
both after an unmirrored change of keys.
