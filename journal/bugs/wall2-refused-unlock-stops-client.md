# wall2, wall3: a refused unlock stopped a client's changes in all volumes

**Found by** a model testing walls.

**Symptom.** A person was walled off from one volume while a program of theirs had a lock or a writable mapping in it. After that program had exited, every change in all other volumes of the mount got `ENOLCK` until a remount.
The WebDAV server answered 503 to every `PUT`, and the SMB server refused that file for good.

**Cause.** The unlock was sent before the client had learned that its session had ended, and was refused. The client kept the lock, but its owner was gone, because a `close` cannot be repeated.
With the session the lock became a lost one, which stops changes until its owner releases it.

**Fix.** In `client/lock`, an unlock ends its locks in the client whatever the shard answers, and still returns the error. The shard then has more locks than the client, which is safe, until the
file's next update or the end of the session. The exception is an unlock that would split a lock beyond the limit on their count, which changes nothing, as in POSIX.

**Cost.** None.

**Test.** `TestRefusedUnlockLeavesNoLostLock`. The finder's four scripts, for SQLite, `flock`, WebDAV and SMB, pass.
