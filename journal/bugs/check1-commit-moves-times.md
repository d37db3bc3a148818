# check1: a commit moves the times of a buffered write (open)

**Found by** a model testing the mount with ordinary programs. With `--write-back`, 6 of 6 runs of `git rebase` and `git cherry-pick` stopped at "local changes" in a clean tree.
Release 3236469 failed 3 of 4. Nothing is lost.

**Cause.** A `stat` reports the time of the write while the batch is buffered, and the leader's time of the commit afterwards. git records its `fstat` from before `close`.

**Attempt, built and not committed.** The mount kept the times that it had reported, for as long as the file had the next generation and the same size. The reproduction script then passed, but:

- A source that was written before its target, and committed without a `stat`, became newer than the target. A test of that order passed before, and failed with the attempt.
- By reasoning, a combiner can put another client's overwrite into the same generation. This mount's times would then hide it from `rsync` and git, which turns an error into a silent omission.

| Rejected, without building it | Why |
| --- | --- |
| Commit at each `stat` | `ls -l` would publish half of a rewrite, and loggers that check their size would lose write-back. |
| Set the modification time after the commit | That moves the change time, which git also compares. |
| Send the client's time in the commit | It changes the format, and a laptop's wrong clock would date the files that others build from. |

**Test.** `TestCommitKeepsReportedTimes` is expected to fail.
