# rack1: a recovery published a partial upload

**Found by** a model testing the fix of oper6.

**Symptom.** After `force-rejoin`, a finished `put` of 14 MiB read as 36 MiB with zeros, and `fsck` exited with 0.

**Cause.** A name and its contents are in different shards, and a recovery cuts each log by itself. Nothing said which contents the name was given to.

**Fix.** Before it proposes a link or rename, the leader reads the file's version from its shard, and the inode stores it (`namespace/min_contents.go`).
Contents that lack that version count as lost, as in [ops6](ops6-name-without-contents.md): `stat` and reads fail, `fsck` names the file, and it can be removed or replaced.
The servers do all of this, so it covers `snapshot restore`, a write followed by a rename, and older clients.

| Twin | Mechanism |
| --- | --- |
| A commit after the recovery skips 2^32 generations, and would pass a plain comparison | The file's record lists the skipped ranges. |
| A client that has the file open reads no inode | The repair that follows a recovery marks the contents, and reads and commits then fail. |
| `backup restore` maps all blocks at one generation | The version also counts the restored blocks, and the client waits for its windows before it sends entries. |
| `O_TMPFILE` across a recovery, and the gap of [oper6](oper6-transfer-across-recovery.md) | A file's first link is refused if its shard has been recovered since its creation. |

| Rejected, without building it | Why |
| --- | --- |
| The client sends the generation | It does not know what another process wrote before a rename, and older clients would stay unprotected. |
| The repair deletes the contents | That cannot be undone, and a mark stops the same reads. |

A first version kept the mark in snapshots. A snapshot shares the record of a file without later commits, so it would have lost a file that was intact in it.

**Cost.** A link, and a rename of a regular file whose contents are in another shard, take one more linearizable read, and fail while that shard has no quorum. The latency was not measured.
A file whose last append before a rename is lost needs [`cat --incomplete`](tool4-incomplete-files.md), where it was shorter before. Such an inode has about 7 more bytes.

**Limits.** Commits after a file's last link or rename, or before the rename of its directory, can be lost without a report: the file is then older, as documented.
Names from before feature level 2 record no version.

**Tests.** `TestRecoveryPublishesNoIntermediateStateOfFinishedPut`, `TestRecoveryPublishesNoIntermediateStateOfRenamedFile`, `TestRecoveryPublishesNoPartOfRestoredFile`,
`TestFileWithoutNameIsNotLinkedAfterRecovery` and `TestCommitAfterRecoveryDoesNotReplaceLostGeneration`. On real processes, 3 of 14 uploads read as 36 MiB before the fix.
After it, 2 of 14 gave exit code 7 and were named by `fsck`, and the others were equal to their source.
