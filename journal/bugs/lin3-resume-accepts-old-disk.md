# lin3: `cluster resume` accepted a refused disk after one restart

Found by a model testing restarts.

- **Symptom:** the command refused an old image, and accepted it after that server's restart. Acknowledged appends were lost.
- **Cause:** it compared a witness's position with the end of the log at this start. Each start opens a new segment, so one record there exceeded it.
- **Fix:** the continuity file keeps where the log ended after the last incarnation that had rejoined, since only those register, and whether a start found the log short. Both last until the next rejoin.
- **Test:** `TestRestartDoesNotMakeResumeAcceptOldDisk`.
