# quota2, rekey1: `volume rekey` and trash versions

**Found by** a model testing the third fix of [win8](win8-put-in-place-bypasses-trash.md) on real processes. No release has these bugs.

**quota2.** The rekey's copies of the versions counted against the quota. So it failed for a large version, and many small ones took the quota of other writers.
The contents of such a copy are now trashed from their creation on, which only an administrator may request.

**rekey1.** A rekey could run between a version's pin and the creation of its inode, and miss it. The client now starts again if a key epoch has started since the pin, as for any new file.

**Remaining.** That needs the rotation within the same pause. A rekey for an earlier rotation can still miss the version, if all of it runs between those two requests. A second rekey reseals it.
`TestRekeyForEarlierRotationCoversConcurrentTrashVersion` is expected to fail. No check by the saver closes that, because it can crash before the check. A counter in the volume's shard would: each pass of a rekey raises it before it lists the trash,
and a version's creation requires the value from before its pin. That is a new replicated command, and was not built.

**Attempt (dropped).** The saver resealed the file's retired blocks before the pin (`RekeyContent` in `attemptTrashVersion`), which needs no new command. The test then passed. In simulation, with one run each:

- After a rotation, a file with a lost block could no longer be overwritten, and a version could not be added while the storage servers were paused. That is, `TestTrashVersionDoesNotPreventOverwriteOfDamagedFile`
  and `TestTrashVersionNeedsNoStorageServer` failed once a rotation was added to them. Without the attempt they passed.
- The first save after a rotation downloads and uploads all old contents. With a round trip of 20 ms, a save of 3 bytes over 16 MiB took 620 ms instead of 180. Without retired blocks, a save took one round trip more.
- `TestRekeyReplacesTrashVersionsByCopies` counted 10 resealed blocks instead of 20.

So ordinary saves would slow down or fail, to close a race that a second rekey repairs. Ignoring the reseal's errors would keep the transfer, and leave the race open after each such error.

**The previous release's rekey** takes a version for a file, fails to authenticate it, and exits with 7. On real processes, with versions of 0 bytes to 5 MB, the trash's list was then unchanged, `fsck` was clean,
and every entry restored intact, both before and after a rekey by this release. The changelog has the step.

**Tests.** `TestRekeyReplacesTrashVersionsByCopies` now has a full quota. `TestTrashVersionThatSpansRekeyHasNoRetiredBlocks` is new.
