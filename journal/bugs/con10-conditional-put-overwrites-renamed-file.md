# con10: a conditional `PUT` overwrote a file that a mount had renamed

**Found by** a model testing the released programs. The renamed file was read intact, and then got the body. No trash entry had its bytes.

**Cause.** The path was checked before the upload, and again only after a freeze, which a plain rename does not make.

**First fix.** A conditional write by path checks its path again between the upload and the commit, and the trash has the old contents ([win8](win8-put-in-place-bypasses-trash.md)).
A rename could still overtake the commit itself, which another shard applies. So could a removal, and a change of a directory or symbolic link on the path.

**Second fix.** Before that check, the writer freezes the names of every inode on the path (`client/vfs/path_guard.go`). Such a freeze is a lock record in the shard of the names, so it outlasts a crashed
writer until no shard accepts its session. A change that would take an entry from such an inode is refused, and its client sends it again (`server/meta/namespace/name_freeze.go`).

- A conditional rename freezes the file's contents first, and would then wait for a writer that waits for it. The writer polls for that freeze, and releases the names: its commit can then only conflict.
- Overlapping writers in one directory could refuse its rename for ever. After a refusal, the leader delays new freezes of that inode.

**Rejected.**
- A freeze in every rename: two more commits for each, and a directory's rename would have to freeze every file below it.
- A read lease on the path: a mutation would depend on a clock.
- One freeze for the volume: a crashed writer would stop all of its renames.

**Cost.** Feature level 4. A conditional write takes two more round trips, and two commits for each name of its path. Each rename and removal reads one or two more keys.
If the writer crashes during its commit, renames and removals on that path wait about 15 s.

**Tests.** `conditional_write_test.go`. `TestChangeOfPathDoesNotOvertakeConditionalCommit` and `TestRenameOutlastsDisconnectedConditionalWriter` failed before the second fix.
The former replaces a test that required the rename to finish first and the write to fail. It accepts only the other legal order.

**Undone.** The freeze of names (0baa4661), with its tests, is reverted. In one run of `TestSeedsWithLastingFaults/2`, beside two slow links, a `put` was refused as frozen for 30 s, and two conditional
writes of that file ended with "outcome unknown" after 60 s. The seed rarely replays that, and the cycle was not traced. Probably one writer holds the names and waits for the file's lease, whose holder's own freeze waits for the `put`.
Such a stall is worse than a window of one request. A new attempt must order the freeze and the lease.

**The cycle.** It needs no read lease. Two conditional writes are redirected into the file's queue, and keep their freezes of the names there, because a delayed copy of the commit could still apply. Each gets the
queue's lease in turn, and freezes the names again. That first waits up to 5 s for the client's own older freeze, so the lease expires, the other writer gets it, and the commit is redirected again. The names stay frozen throughout.

**Third fix.** The change of names never waits for a writer: it fences it. The writer stores a watch, which is a lock record that names its file, for each inode on the path, and then checks the path (`client/vfs/path_watch.go`).
The shard refuses a change that would take an entry from a watched inode. Its leader raises the freeze count of the watching files in their shards, and proposes the change again (`server/meta/namespace/path_watch.go`).
A commit with the earlier count has then applied, or conflicts, and its writer watches and checks the path again. So no order between the watch and a lease is needed, a crashed writer delays nobody, and nothing polls.

- Overlapping writers in one directory could add watches for ever, so the leader delays new ones during its own fences.
- A change that fails anyway fences nothing.
- The path is checked once for each operation and count, not before each commit. Below feature level 4, the window therefore includes a wait in the file's queue.

**Cost.** Feature level 4. A conditional write takes two more round trips, and two commits for each name of its path. Each rename and removal reads one or two more keys, and one that meets a watch takes two more Raft rounds.
Other commits run no new code.

**Tests.** `client/vfs/path_watch_test.go`, and `TestConditionalWriteSparesFileRenamedDuringCommit`, which was marked as a known bug. `TestQueuedConditionalWritesAndReplacementFinish` is the cycle: with the second fix, its rename timed out in 5 of 5 runs.
`TestSeedsWithLastingFaults` passed 330 seeds, whose longest call took 10.9 s.
