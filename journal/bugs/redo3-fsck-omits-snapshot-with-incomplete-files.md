# redo3: `fsck` omitted a snapshot with incomplete files

**Found by** a model testing the fixes of force-rejoin.

**Symptom.** A snapshot was taken between a `force-rejoin` and the replacement of its incomplete files. `fsck` then exited with 0, while `cat` and `backup create` of the snapshot exited with 7.
`snapshot restore` onto an incomplete file exited with 7 too.

**Cause.** `fsck` found damaged snapshots only through unreadable blocks, and an incomplete file need not have one. `snapshot restore` took the error of `Lstat` for a failed lookup.

**Fix.** In a cluster that has had a recovery, `fsck` traverses each snapshot up to its first such file (`cmd/blindfs/fsck_snapshots.go`). `snapshot restore` treats the file as an existing target.

**Cost.** From the first recovery on, `fsck` lists every directory of every snapshot, sequentially, and a checkpoint does not cover that part. The time was not measured.

**Test.** `TestIncompleteFilesAreRestoredAndTheirSnapshotIsNamed`, which fails without either part. The reproduction script passes on real processes.

## `snapshot diff`

It exited with 7 at an incomplete file, and named only its inode. Its filter of unchanged directories calls `Stat` for each changed inode, which refuses such a file.
It now compares without the filter then, and prints the file as added or modified. That costs a traversal of both trees. `TestDiffNamesIncompleteFile` failed before.
