# pass3: a new file that had lost its writes replaced an intact one

**Found by** a model testing the fix of [probe1](probe1-damaged-file-replaces-target.md). It was a case of [redo2](redo2-descriptor-writes-after-lost-commits.md#a-rename-after-close).

**Symptom.** A mount created, wrote, synced and closed `doc.tmp` within the period that `force-rejoin` lost. `blindfs mv doc.tmp doc` exited with 0 and left `doc` empty, for 9, 3 and 4 of 16 targets
in three runs on real processes. A WebDAV `MOVE` did the same. The writing mount's own rename lost nothing in 5 runs. Release 3236469 lost 9 of 16, so it is no regression.

**Cause.** A mount commits the empty contents of 4 to 32 spare files up to 90 s in advance (`internal/client/namespace/spare.go`). They survive at generation 1, so the leader does not mark
the source as damaged. With the spare files used up first, no target was lost.

**Fix.** At feature level 2, the inode records that its file was a spare. The leader marks such a source as damaged if it is still at generation 1 and its shard has been recovered since
(`mayHaveLostAllWrites` in `internal/server/meta/namespace/min_contents.go`). It still reads as empty and can move to an unused name. A write or truncate ends the refusal.

| Rejected, without building it | Why |
| --- | --- |
| Refuse any source that is at generation 1 and spans a recovery | That also describes every intact file of the shard that was created with its data. |
| No spare files | Each creation takes another round trip, and a file that was created just before the lost period is still published empty. |
| The file reads as damaged | So would every intact empty file that a mount has created in the shard, and each would fail `fsck` and backups. |

**Cost.** After a recovery, an intact file of that shard that a mount created earlier and never wrote cannot replace another file either: 5 of 24 on real processes, and none after a `: > FILE`.
The request and the inode have 3 more bytes. They tell a metadata server that the file was empty at its creation, as the early commit already did.

**What remains.** After another write, the file looks intact to other clients, which is redo2. Mounts of earlier releases set no mark.

**Tests.** `TestFileFromSpareWithLostWritesReplacesNoOtherFile` failed before. `TestEmptyFileFromSpareReplacesFileUnlessItSpansRecovery` bounds the refusal.
On real processes, 4 of 16 targets were lost in a run before the fix. In three runs after it, none of 48 was, and 20 renames were refused.
