# doc1 to doc6: promises that earlier fixes weakened

**Found by** a model that compared the docs with the second release's promises. The docs described each case, but none was a known issue.

The first five are costs of fixes for worse bugs, so they stay open. The reasons in this table are from reading.

| ID | Promise | Why it stays | Test |
| --- | --- | --- | --- |
| doc1 | M10 | LMDB locks byte 0 before it maps the file, so only the name identifies it ([known33](known33-shared-memory.md)). | `TestLocksAndWatchesFollowLinux` |
| doc2 | M11 | `/proc` does not show whose descendant an orphan is. A narrower fence lets an old holder's job write. | `TestLostLockOfExitedHolderFencesNoOlderProcess` |
| doc3 | M6 | The kernel delivers no signal to an exiting process. A timeout would end it before its data is stored ([mnt5](mnt5-killed-writer-hangs.md)). | `TestExitingWriterCanBeKilled` |
| doc4 | M1, M3 | One request does not show whether it is a whole call. Without the refusals, records tear ([known11](known11-untraced-callers.md)). | `TestUntracedCallersOfDefaultMount` |
| doc5 | N2 | With a fixed timeout, no snapshot succeeds beside a distant server ([sim2](sim2-slow-link-fails-snapshots.md)). The third failure in a row paused a writer for 4.1 to 4.3 s in simulation. | `TestRepeatedSnapshotFailuresPauseWritersBriefly` |
| doc6 | R2 | The commands open with `O_CREAT` and then mutate. Removing the file after a failure could remove one that another client has opened. It was [narrowed](doc6-failed-mutation-leaves-file.md) later. | `TestCreationUnderQuota` |

## Attempts at doc1, doc2 and doc3

- **doc1 is narrowed.** LMDB's `mdb_env_excl_lock` always requests an exclusive lock without waiting before a shared one. So the guard now needs such a request through the same descriptor.
  A program that makes the same calls still looks like LMDB. `testLMDBLockFileBelongsToOneMount` now makes those calls, and the script with real LMDB gives the same result as before.
- **doc2 is unchanged.** Sparing each caller that is older than an exited holder passed doc2's test. But if a descriptor's opener has exited, the holder is `flock(1)`, and the older job that ran it
  then wrote under its lost lock. `TestLostLockFencesAJobThatIsOlderThanItsHolder` showed that, and the change was dropped. Sparing them only if the holder was the opener would miss a descriptor sent over a socket.
- **doc3 is unchanged.** A `SIGKILL` to the exiting process changed nothing of its own in its threads' `status` and `stat` files, so the mount cannot detect it. A [crash](vfs4-crashed-writer.md) can be detected.

## Other cases

Two cases extend other rows. `inotify` and `flock` miss a moved directory's second inode (mnt9, `TestLocksAndWatchesFollowLinux`). An idle mount with an `O_RDWR` mapping wrote
174 bytes/s in one run (M23; map2, `TestIdleMountWithMappingSendsLittle`).

**Restored (C11).** As in coreutils, `mv DIRECTORY NEW/` renames, and `rm -f FILE/NAME` succeeds. `names.txtar` tests both.

**Not broken promises.**

| Case | Reason |
| --- | --- |
| A futex wakes only its own mount | Mappings were not promised to be coherent across mounts (X6). |
| A live mapping delays a change by up to 7 s | M16 is about a failed holder. map2 has the delay. |
| A reader fills the lease table | Availability is not guaranteed against members, and the table is not divided (X24, X37). |
| A drain waits for space | The server is not dispensable until its copies are in separate failure domains (O4, O5). |
| A modified writer keeps an ETag; a modified administrator locks `recovery` out | A writer could always destroy the contents, and an administrator make the keyring unusable (X24). |
| One person with two names releases a hold | N7 counts administrators, and merges only the devices of one member. |
