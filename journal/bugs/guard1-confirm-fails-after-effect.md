# guard1: `backup confirm` failed after it had admitted the members

**Found by** a model testing the fixes of revocations.

**Symptom.** An administrator whose client had seen an epoch newer than the backup got exit code 7, "keyring was rolled back", although the members were admitted.

**Cause.** The fix of [lead2](lead2-restore-revives-revoked-key.md) starts an epoch after the confirmation, and returned that step's error as the command's.

**Fix.** Every failure after the confirmation is a warning that says that the members are confirmed, and the command exits with 0, as it does for an operator without keys.
Opening the keyring first was the alternative. It would not cover an outage between the two steps.

**Cost.** None. The volume stays read-only until an epoch starts.

**Test.** `backup_confirm.txtar`.
