# site35: a storage outage ended a failback

Found by a model testing the failback's backups. Nothing was lost.

- **Symptom:** after one failed attempt at a backup, the next reported an expired session, and `mirror run` exited with 2, which its unit does not restart.
- **Cause:** each attempt fences the old primary again, which ends all sessions there. The mirror went on with the ended one, and took that error for a permanent one.
- **Fix:** it opens a new session after a failed attempt, and repeats an attempt whose session has expired.
- **Test:** `TestFailbackOutlastsStorageOutageDuringBackup`.
