# sim99: a creation fails with "file was deleted" (open)

**Found by** a model running 100 seeds of the simulation. Seed 99 failed in 5 of 6 replays.

**Symptom.** `Create` returns `FileDeleted` to a client that paused for 7 s while all servers restarted. The simulation keeps unlinked files for 1 s.

**Cause.** Unknown. One unchecked guess is that the creation applied, and that another client removed the file before the resent request was answered.

**Test.** `TestCreationOutlastsPause`.
