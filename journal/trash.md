# Trash

## Problem

A removal or replacement was final, and sync tools remove and replace files by mistake while exiting with 0. A guard for each case caused new faults.

## Design

The options were compared by reasoning; only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where | A record in the volume's shard, written by the command that removes the entry | A hidden directory kept by clients: each front end needs code, older clients bypass it, it counts against the quota, and it expires only while a client runs. |
| Quota and immutability | The orphan's tombstone marks the contents instead of deleting them | Raising the limit by the trash's size: shares would have to shrink at each purge, and a writer could still truncate by file ID. |
| Restore across shards | Begin, unmark within the quota share, link; marks have versions | Link, then unmark through the queue: a named file is briefly read-only, and the quota can be exceeded. |
| Paths | The client lists the parents of existing directories | A name in each directory inode: existing directories lack it. |
| A file of a removed tree | New directories are created for it | Restoring its ancestors' records: the rest would no longer be a tree. |
| Which entries form a tree | Those removed after its last addition, without a pause of a minute | The newest of every name: it revives `.git/index.lock`. One session: a mount has one for all programs. |

## What failed

- `GetInode` at first served trashed inodes, for rekeying. Two mount tests showed that stale inodes then never gave `ESTALE`, so that needs a flag.
- `--below` restored nothing once the directory had been created again. It now maps removed directories to existing ones by path.
- The rule for trees was expected to exclude journals. It does not if `rm -r` follows SQLite's commit within a minute, and the journal then rolls the commit back. The shard sees the same sequence of unlinks in both cases. A second rule now uses the times (`client/vfs/trash_journal.go`). Without its comparison of the two intervals, "create b, write a, `rm -r`" would skip b; a match on the name would cover only SQLite.
- A restored directory has its old ID. A mount that removed it while a process had it as its working directory listed it as empty, which the mount must solve.
- Trashed blocks that a snapshot retains at first counted as free: `df` showed 165 MiB, of which 80 could be written, and their eviction delayed that of other volumes until a put failed.
  A periodic recount would read the whole trash after each snapshot. Sums by the newest snapshot that lacks the inode need no scan of records, and were chosen. They count a file that
  has changed since a snapshot as wholly retained, and miss the blocks of an upload that a snapshot interrupted. Not retaining files that were trashed before a snapshot would free more, and is not built.

## Verdicts

| Problem | Kind | Evidence | Test |
| --- | --- | --- | --- |
| `df` and eviction beside snapshots | 1 | Only reclaimable blocks count, and only their entries are evicted for space. | `TestTrashInSnapshotIsNeitherFreeNorEvicted` |
| Missing blocks after `force-rejoin` | 1 | Metadata cannot show them, so the listing probes the entries from before the recovery. | `TestTrashListMarksBlocksThatRecoveryLost` |
| `trash purge $UNSET` in a script | 1 | It needs `--yes`. | `trash.txtar` |
| A restored or skipped journal | 3 | See below. The restore names what it skips, and the oldest removal that it undoes. | `TestTrashRestoreSkipsRollbackJournal` |

The proof has two histories, which both create the journal, write the database, and unlink the journal, the database and the directory. In one, the first unlink is the commit, and the journal must
stay out. In the other, the transaction was abandoned, that unlink belongs to the removal of the tree, and the journal must return. One process can issue both at the same times, so no server or
mount can tell them apart. Restoring every removal since a given time needs no guess, but leaves the same question to whoever picks the time. Without the rule of times, 6 of 6 restored databases lost their last commit, so it stays.

## Measurements

`blindfs dev up` on a shared 32-core machine with a load average of 35 to 80; whole commands, one run each.

| Entries | `list` | `restore` of the tree | `purge` | `rm -r` |
| --- | --- | --- | --- | --- |
| 10 | 0.04 s | 0.26 s | 0.07 s | |
| 20,001 | 0.69 s | 8.6 s | 0.85 s | 3.6 s |

The highest cost per entry was that of listing 1,000 entries in 1,000 existing directories, whose names were read one by one: 1.25, 0.90 and 0.92 s.
Reading 32 at a time gave 0.35, 0.44 and 0.36 s in alternating runs. A restore takes three Raft commands per file, against one for a removal.
With 128 restores at a time instead of 32, the large tree took 4.7 and 4.1 s, against 9.2 s in a run between them, and that listing 0.27 to 0.28 s.
