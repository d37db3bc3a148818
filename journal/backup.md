# Keyless backup and restore

## Problem

An operator without keys must copy a volume in use, and a member must read the copy in another cluster. Reading the seal
formats showed what that fixes: a block binds its volume, file and write ID, and an explicit modification time holds only
while the file's generation equals the one sealed beside it. Nothing can be renumbered.

## How to write the data back

| Option | Assessment |
| --- | --- |
| Copy the servers' disks | Reasoned only. Not per volume, and consistent only with the cluster stopped. |
| Replay ordinary commits and creations | My first plan, dropped on reading the code. Generations and commit times would restart, so every modification time would change. Worse, a file whose creator dies before linking it is deleted. A resumed restore would then map write IDs that storage servers were already told to delete. |
| Commands of their own | Built. `RestoreWindow` and `RestoreEntries` keep generations and times, and skip what exists. They record no creation, so an interruption deletes nothing. |

The volume record is written last. A file that lacks a window is a valid sparse file, so a visible half-restored volume
would return zeros without an error.

The rule that a write ID never returns also costs something: a cluster refuses a volume that it has deleted, and a second
backup of one that it has begun. Allowing either needs proof that every storage server, including those that are down, has
finished deleting. I did not build that. Because one damaged backup would so lock out an older good one, `restore`
verifies a regular file before it stores anything.

## Resuming

Fragments that an interrupted restore put but never mapped are garbage under a dead operation. Storage servers refuse the
same blocks under a new one; with the wait below removed, `TestRestoreResumes` fails on exactly that. A resumed restore
therefore waits until no server has a window's blocks. Windows start in stream order, 32 at a time, so only the first 32
unmapped ones need the check.

That test passed at first even without the wait. The interrupted client spent 30 s timing out, by which time the servers had
collected its fragments. Likewise the test of "one generation" passed without the pin, because its 3 MiB file fitted in one
lookup. I found both by planting the defects, and rewrote both tests. Two other planted defects, a single walk and ignoring
replaced files, were caught at once.

## The directory tree

| Option | Assessment |
| --- | --- |
| Walk while copying, like tar | Reasoned only. A directory that moves from the unvisited part to the visited part drops out with all below it, and the window for that is the whole backup. |
| A snapshot of the shard's database | Built second, and later [replaced by a temporary snapshot](incremental-backups.md), with the pins and the handling of replaced files. I had rejected it as state on one server that must outlive many requests. |
| Walk the metadata first, until a walk sees no changed directory generation | Released in 7213ce6, and wrong. Two agreeing walks prove one instant, but a tree that never rests got the last of 8 walks, a warning and exit code 0. |
| Fail if no two walks agree | Reasoned only. Correct, but one busy directory would prevent every backup. |

A mount renamed a directory of 50 files back and forth between two levels. With repeated walks, 2 of 30 backups had 6 entries
instead of 57. With the snapshot, all 30 had 57.

The objection to the snapshot was mistaken: it need not outlive anything. The client chooses an ID, the leader takes a snapshot
for any ID that it does not know, and each page names its snapshot's log index. After an eviction or an election the index
differs, and the client starts again. So the server has no open or close call, replicates nothing, and keeps 8 snapshots per
shard, each until it has been idle for 30 to 60 s.

### Files that are replaced before their turn

Contents are pinned one file at a time, later. The first version followed an atomic replacement, except when the tree already
had the new file under its temporary name: the document's name then vanished from the backup.

| Option | Assessment |
| --- | --- |
| Hold every inode of the tree | My first plan, dropped on reading the code. Holds count against the volume's share of session state, so a large backup would make its members' pins and holds fail. |
| Link both names to the new file | Reasoned only. After a restore, the next save would truncate the document through its temporary name. |
| Apply the rename to the tree | Built. If the copy is older than the generation seen after the rename, it may be half written, and the backup fails. |

## Members of a restored volume

A backup cannot know of later revocations, and a restore readmitted those devices at once. Restoring only chosen members does not
work, because clients check the member list against a hash in the signed keyring. Leaving out their roles does not either,
because a revocation needs a signer with a role. So the roles are restored, and one marker per volume makes the access check
ignore them until `backup confirm`. Administrators of the cluster bypass that check, and can revoke meanwhile.

## Measured

One run each, on two local clusters of 3 metadata and 3 storage servers, at the lowest priority on 32 cores with a load
average of 34. The backup file was in the page cache, and a restore includes verifying it.

| Volume | Backup | Restore | Peak memory, backup / restore |
| --- | --- | --- | --- |
| One file of 256 MiB | 0.34 s | 1.21 s | 129 / 287 MiB |
| 30,000 files of 100 bytes | 7.6 s | 7.3 s | 132 / 54 MiB |

A small file costs two Raft commands, for its pin and unpin. I did not try to avoid them.

A volume with one sparse file of 1 EiB had not finished after 10 s while the map was read in steps of 64 MiB. With `SkipHole`
after each empty step, it takes 0.07 s.
