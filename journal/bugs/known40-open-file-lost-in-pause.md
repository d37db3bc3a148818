# An open file is lost in a pause (known40-open-file)

**Found by** the project's own list of limits, and shown by a model that tested those.

**Symptom.** A mount is paused directly after an `open`, another client removes the file, and 20 s later the descriptor gets `ESTALE`.

**Cause.** A file gets its hold only once it has been open for 1 s, and an unlinked inode without a hold is reclaimed after 10 s.

**Attempt.** Commit 4438d65 commits the hold before `OPEN` is answered, and the script passes with it. It does not cover `CREATE` or directories.

**Why it was reverted.** Its cost cannot be confined to the files that need it. Every open, also for reading, becomes a Raft commit in the volume's one namespace shard, and a round trip that
no lease or prefetch can save. Opening and reading a small cached file took 1,426, 1,252 and 1,106 microseconds instead of 495, 253 and 477, in alternating runs over loopback on a loaded machine with 32 cores.

**Why no open can be free (reasoned).** If an open sends nothing, a server cannot tell a silent mount that has opened a file from one that has not. It would have to keep every removed file
that the mount could have opened, for up to 24 hours. One sleeping laptop would then stop deletions from freeing quota and from erasing data.

**Fix.** `OPEN` and `CREATE` commit the hold first. Unlike the attempt, concurrent opens do not wait for each other, snapshots take no hold, and an open reuses a hold whose
release is not yet requested, which is up to 0.5 s after the close. If a pause before the hold has let the inode be reclaimed, the server says so, and the kernel resolves the path again.
Directories, which are empty when removed, and SDK handles, which do not outlast their session, still get their hold after 1 s.

**Cost.** One round trip and log entry per open of a file without a hold, so a program that reads a tree over a slow link pays a round trip per file. Metadata servers learn of every file
that a mount opens, and a crashed mount also retains the files that it closed in its last 0.5 s. Microseconds per small file, with leases, in alternating runs over loopback on a shared machine with 32 cores:

| Work | Before | After |
| --- | --- | --- |
| Open, read and close 200 cached files | 320, 303, 262 | 1,539, 1,462, 1,818 |
| The same for one file, 200 times | 255, 238, 371 | 338, 401, 536 |
| Create, write and close | 4,099, 3,372, 3,678 | 4,289, 4,709, 5,744 |

**Tests.** `TestOpenFilesOutlastTheGracePeriod`, which failed before, and `TestOpenHeldOutlastsImmediatePartition`.
