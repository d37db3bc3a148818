# A restore failed with "invalid argument" after its session ended (out3)

**Found by** a model testing the fixes for outages.

**Symptom.** After an outage of 16 s between a window's puts and its mapping, `backup restore` exited with 2. Running it again resumed, and nothing was lost.

**Cause.** Since the fix of mnt1, `RunOperation` repeats a request under the next session. A restore repeats the backup's write IDs, which storage refuses while it has the old operation's unconfirmed blocks.

**Fix.** `restoreWindow` repeats the window itself, and first waits in `settleWindow` for the deletion of those blocks, as a resumed restore does.

**Cost.** That wait, at most 5 minutes, and only after a session has ended.

**Test.** `TestRestoreContinuesAfterItsSessionEnds`.
