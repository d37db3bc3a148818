# redo2: a descriptor wrote on after a recovery had lost its commits

**Found by** a model testing the fixes of force-rejoin.

**Symptom.** `rsync` into a mount across a `force-rejoin` exited with 0, and published 12 MiB with over 4 MiB of zeros. `fsck` exited with 0.

**Cause.** The mount resumed its descriptors, and the next write extended the file over the lost range. The rename then recorded the version from after the recovery,
so the check of [rack1](rack1-recovery-publishes-partial-upload.md) passed.

**Fix.** Each descriptor of the mount and of the SDK records the generation of its last commit (`internal/client/content/write_history.go`). With write-back, the descriptors of a file share the record.

- At feature level 2 its next commit names that generation, and the shard refuses the commit if a recovery has lost it.
- Once the client has a session from after a recovery, a write, `fsync` or `close` first compares the record with the file. This also covers a write that a combiner applies, and feature level 1.

| Rejected, without building it | Why |
| --- | --- |
| Only compare session IDs, as `put` does | A recovered shard accepts the old sessions for a while, and every descriptor would fail, even in other shards. |
| `close` renews the session first | It would block during every outage, with nothing to commit. |

**Cost.** A commit has 4 to 11 more bytes, and a descriptor makes one lookup after a recovery. A descriptor also fails after a recovery that lost none of its commits,
if the reply to one of them named no generation (a duplicate or a combined write), or if another writer has changed the file first.
In two control runs, which lose nothing, 2 and 1 of 10 `rsync` processes failed.

**Limits.** `fsync` and `close` succeed until the client has the new session. For a descriptor that was closed before that, see [the last section](#a-rename-after-close).
Clients of earlier releases are not protected.

**Tests.** `TestDescriptorFailsAfterRecoveryHasLostItsCommit` and `TestCommitRequiresGenerationThatRecoveryHasKept`; both fail with their check disabled.
On real processes, 4 and 6 of 10 files were wrong before the fix. In two runs after it none was, and 9 and 5 `rsync` processes failed with `EIO`.

## late2: `close` on a default mount

A model testing this fix closed and renamed files after a recovery: 7 and 8 of 16 were published short. Without `--write-back`, the mount answered `FLUSH` before it reached the check. It now takes that
shortcut only if no recovery follows the descriptor's commits. `TestCloseReportsWriteThatRecoveryHasLost` failed before, and the reproduction script passes.

## A rename after `close`

**Cause.** The record ended with its descriptor. A rename after the recovery stored the surviving version in the inode, and published it.

**Fix.** The client keeps the generations of its own commits to the 16,384 files that it wrote last, one for each period between recoveries (`internal/client/content/own_commits.go`).
At feature level 2 a link or rename names them. The shard refuses it without effect if it has been recovered and the file lacks one (`internal/server/meta/namespace/required_generations.go`).
The refusal lasts until the client truncates the file into its first block, or exits.

| Rejected, without building it | Why |
| --- | --- |
| The client compares once it has a new session | A rename that waits during the outage arrives with the old session. |
| Refuse once | A program that retries would publish the file. |
| Only a truncate to 0 ends the refusal | The next request would tell the servers that the length was exactly 0. |
| Refuse every file that predates the recovery | No intact file could be renamed. |

**Cost.** Each commit updates an LRU cache, and such a link or rename has about 25 more bytes. Neither was measured. A client cannot rename a file whose write it has lost, even to set it aside; another client can.

**What remains.** No surviving server knows the lost commits, so nothing protects a rename by another client or after a restart (`TestRenameByAnotherClientPublishesNoOlderStateOfClosedFile`, expected to fail).
Neither is the rename of a directory checked, nor a file that the cache has evicted, nor a commit whose reply named no generation (a duplicate, or one that another client combined).

**Tests.** `TestRenameAfterRecoveryPublishesNoOlderStateOfClosedFile` failed before. `TestNewNameRequiresOwnCommits` covers links, exchanges, both shards and the end of the refusal.
On real processes, mounts published 19 of 48 files empty before the fix. In two runs after it, none of 96 was: 51 renames got `EIO`, and succeeded after a rewrite.

## An append through a new descriptor

If a recovery loses the truncate of `: > f; job >> f`, the append succeeds after the old contents: 9 of 24 files on real processes, with and without `--write-back`. A lost append is likewise missing before the next one.
The writing mount's rename of each such file was refused. 

**Fix.** Every commit requires the client's own last one, unless it truncates into the first block (`TestAppendThroughNewDescriptorRequiresOwnCommits`). That was rejected at first, for the reason below.
The procedure restarts all clients anyway, and a refusal is better than a wrong file.

| Rejected, without building it | Why |
| --- | --- |
| Every write requires the client's own commits | A mount that has lost one record of a shared log could not append again until it truncates the log or restarts. Another client's append would still succeed. |
| Each `close` stores the generation in the inode | It adds a commit in the shard of the names to each written file, and a `close` would wait for that shard. One recovery can also lose both commits. |

## Directories, evicted records and aborts

**Cause.** A request names the own commits that it depends on, and could not name three kinds: those below a directory, those whose record was evicted, and those whose reply had no generation.

**Fix.** Each record also keeps its session, and the client checks these cases itself once its session follows a recovery (`internal/client/content/own_commits_check.go`).

| Case | After a recovery |
| --- | --- |
| The rename of a directory | It is refused if the client began any operation before the recovery. |
| An evicted record | Every link, rename and commit of a file without a record is refused, except a truncate into the first block. |
| An outcome from an abort, or below feature level 3 from a combiner | The file counts as lost until such a truncate. |

That needs the session's ID to be exact, so a recovered shard's leader now refuses the commits, submissions, links and renames of earlier sessions at once, instead of when the cluster group has ended them.
A rename that applies before the shard of the names knows of the recovery is concurrent with it, like one before the loss.

| Rejected, without building it | Why |
| --- | --- |
| A Bloom filter of the evicted files | It only narrows a refusal in a client that the procedure restarts anyway. |

A first version looked up each file that the client had written, and allowed the rename if all were intact. A model testing it published a directory without the files whose creation was lost: a deleted file
counted as intact. Lost removals and renames had no record either. So a client that has lost nothing now has to restart too.

**Tests.** `TestDirectoryRenameIsRefusedAfterLossOfOwnNewFile`, `TestDirectoryRenamePublishesNoOlderStateOfOwnFile`, `TestDirectoryRenameDuringOutagePublishesNoOlderState`, `TestClientIsRefusedAfterLossOfEvictedCommit` and `TestClientIsRefusedAfterLossOfWriteKnownFromAbort`. The third also passes without the leader's refusal, because the simulated shard learns of the sessions' end before a rename arrives.
