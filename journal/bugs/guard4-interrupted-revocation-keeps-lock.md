# guard4: an interrupted revocation left the device's locks for good

**Found by** a model testing the fixes of revocations.

**Symptom.** `member revoke` was interrupted while it waited for a stopped server, and the cluster group's leader restarted. The device, a member of another
volume too, kept its lock. A second `member revoke` found no member.

**Cause.** The fix of [sec2](sec2-revoked-device-keeps-locks.md) ended the sessions only in the request's handler. No replicated record said that this was due.

**Fix.** From feature level 2 on, an epoch that removes a device is stored as pending. The handler and a job of the leader run the same steps, which are
idempotent, and then delete the record.

**Cost.** One more command per revocation, and a second refresh of the gates if the leader's job starts before the handler ends. Below level 2, only the handler ends the sessions.

**Test.** `TestNextLeaderEndsSessionsOfInterruptedRevocation`.
