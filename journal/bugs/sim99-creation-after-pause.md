# sim99: a creation fails with "file was deleted"

**Found by** a model running 100 seeds of the simulation. Seed 99 failed in 5 of 6 replays.

**Symptom.** `Create` returned `FileDeleted` to a client that was paused past its session while all servers restarted. Nothing was created.

**Cause.** A creation first commits the contents, and then the inode. The commit had applied, but its reply was lost. The session expired, so the
shard deleted the contents, which had no inode. The client learned from the recorded outcome that the commit had applied, asked for the
file's state, and returned that error. The check for a replaced session came only afterwards.

**Wrong guess.** That the creation had applied and another client had removed the file. The message came from the contents' shard, not from the directory's.

**Fix.** `CreateContent` reports reclaimed contents with an error of their own, and the creation starts again under a new file ID. Retrying on every
`FileDeleted` would never end in a deleted volume or directory. Comparing session IDs would miss an expiry that the client has not seen yet.

The other read after a mutation, in `openChangedInfo`, already allowed for a reclaimed file.

**Cost.** None.

**Test.** `TestCreationRestartsAfterItsContentsAreReclaimed` failed in every run before the fix. Seed 99 passes 12 of 12 replays.
