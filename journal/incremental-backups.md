# Increments, resuming and extraction

## Problem

Three measurements at 200,000 files showed what backups lacked. An increment for 200 changed files took 79 s and wrote 133 MB. A plain backup needed
591 MiB. And one file could come back only through a second cluster.

All runs used the CLI against 3 metadata and 6 storage servers, on 32 cores at a load average of 85 to 145. Files have 100 bytes. They are single runs, old
before new and not alternated, so only the sizes and the large ratios mean anything.

| | Before: 20,000 files | 200,000 | After: 20,000 | 200,000 |
| --- | --- | --- | --- | --- |
| Plain backup | 10 s, 112 MiB | 92 s, 591 MiB | 6.8 s, 56 MiB | 62 s, 57 MiB |
| Increment: 100 files added, 100 removed | 12 s, 13.7 MB | 79 s, 133 MB | 0.15-0.17 s, 0.5 MB | 0.14-0.16 s, 0.5 MB |
| `snapshot diff` of that change | 3.6 s | 36 s | 0.22 s | 0.23 s |

## Finding the change

A key has changed between two snapshots if it has a version under an ID from the first up to the second. `ListChangedKeys` merges those ranges of the
index in key order. Paging through one ID after another would be cheaper, but a drop moves versions to the preceding ID, which the cursor may have passed.
The ID of a snapshot that is being dropped is no longer in the volume's list, and must be scanned too: without it, `TestSnapshotsEqualCopies` fails.

A shard that was added after the base lacks that snapshot, exactly like one that has dropped it. The client skips both, because the tree's shard lists every
new inode, and asks the catalog at the end whether the snapshots still exist.

A diff needs paths. A directory knows its parent, but a file does not, so one that was modified in place is found by walking until its link count is used up.
That took 14 s for a file in the middle of 200,000. An index from inodes to entries would remove the walk, at one more key for each entry. I did not build it.

## Merging trees

| Option | Assessment |
| --- | --- |
| Write inodes and entries in key order, and join them | The first plan, dropped on reading `RestoreEntries`. It accepts an entry only under an existing directory, which is how servers know that the result is a tree. Key order needs a new command that trusts the file, or a sort in `restore`. It also leaves two formats of full backups. |
| Apply the changes while streaming the base's tree | Reasoned only. A directory can move under one that comes later in the stream. |
| Load the tree into a temporary Pebble database, and walk it | Built. Full backups and `restore` did not change, and extraction needs the same index. 1.0 s and 68 MiB at 20,000 files, 15 s and 85 MiB at 200,000. |

## The temporary snapshot

A published snapshot would show in `.snapshots`, could be held, would count against the volume's limit, and would turn `volume delete` into a deletion of 7 days.
So it stays in the state of a snapshot that is being created, which no listing shows. The leader discarded those after 10 s already; it now discards this kind when its
session has ended. A session never returns, so one renewal at the end proves that no shard has dropped the snapshot.

The price is that a plain backup fails if its client is cut off for longer than a session lasts, and cannot resume. A lease of hours would allow both, but would keep
truncated bytes that long in a volume whose administrators never asked for snapshots.

## Resuming

The partial file is the only state: its chained checksums find the last intact window, whose file ID and block are the cursor. The tree, 14% of these backups, is written again.
After SIGKILL at 30 s, the second command kept 546 of 921 MiB and took 28 s.

One rule is not obvious. A task that failed used to close its queue, so the writer could go on to later files before the cancellation arrived. That was harmless while
a failure discarded the output. With resuming it would lose a file silently, so a queue is closed only after a success.

## Restoring beside the original

| Option | Assessment |
| --- | --- |
| Keyless, under a new volume ID | Impossible: every seal binds the volume ID. |
| Keyless, into the old volume | Write IDs that storage servers were told to delete would return (I7). |
| A member decrypts while streaming | Reasoned only. The windows come before the names, so it would write every file to get one, or read twice. |
| A member indexes the backup, and copies it as `snapshot restore` does | Built. It shares that code, and reads backups of the first release, whose windows have no order. |

The copy skips a file whose ID and generation equal the target's. That holds within one history only: a restored volume reuses generations. So a backup's files are always compared by their bytes.

The keys come from the backup's own keyring if it has a grant for the device, so a purged volume can be extracted. All 200,000 files took 260 s. For 20,000, it took 29 s against 6 s for a
keyless restore, because each file is created, given its attributes and linked by separate calls.
