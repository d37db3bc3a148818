# An open file is lost in a pause (known40-open-file, open)

**Found by** the project's own list of limits, and shown by a model that tested those.

**Symptom.** A mount is paused directly after an `open`, another client removes the file, and 20 s later the descriptor gets `ESTALE`.

**Cause.** A file gets its hold only once it has been open for 1 s, and an unlinked inode without a hold is reclaimed after 10 s.

**Attempt.** Commit 4438d65 commits the hold before `OPEN` is answered, and the script passes with it. It does not cover `CREATE` or directories.

**Why it was reverted.** Its cost cannot be confined to the files that need it. Every open, also for reading, becomes a Raft commit in the volume's one namespace shard, and a round trip that
no lease or prefetch can save. Opening and reading a small cached file took 1,426, 1,252 and 1,106 microseconds instead of 495, 253 and 477, in alternating runs over loopback on a loaded machine with 32 cores.
The bug is a clear error on a file that its owner has removed.

**Test.** `TestOpenFilesOutlastTheGracePeriod`, marked as a known bug.
