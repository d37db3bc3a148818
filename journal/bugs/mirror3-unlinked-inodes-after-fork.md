# mirror3: removed files read as corrupt after a failback

**Found by** an independent run of failbacks to a site whose newest key was lost.

**Symptom.** `fsck` exited with 7 until the next round, and `volume rekey` and `snapshot diff` did for some seconds. A snapshot of those seconds made it last until that snapshot's deletion. Nothing was damaged.

**Cause.** The import only unlinked the unmirrored inodes, and left them to the orphan queue. The round's checkpoint was cut within their grace period, and retained inodes and blocks under a key that the volume no longer had.

| Option | Assessment |
| --- | --- |
| `fsck` skips the blocks of unlinked files | It would overlook real damage, and leave the other commands failing. |
| The round waits for the grace period | A file that an ended mount had open is held for 24 hours. |
| The import deletes them at once, with their holds | Chosen. A standby has no member's session, and no key opens those files again. |

**Fix.** The first pass of a forked round sets `deletes_at_once`, and so does the rollback of a promotion that interrupts it. With that alone, `fsck` still failed for a second, because blocks stay referenced until
sweeps and the drops of snapshots have run. So the round waits for the volume's tombstones, drops and sweeps before it cuts the checkpoint. That wait at first never ended, which showed a second cause:
the temporary snapshot of the failback's backup lasted as long as the mirror's session. It is now discarded once the backup is written.

**Test.** `TestFailbackWithForkedKeyringDeletesUnlinkedInodesAtOnce`, with linked, trashed and open files.
