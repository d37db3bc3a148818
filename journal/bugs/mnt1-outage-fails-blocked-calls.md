# An outage that outlasted the session failed blocked calls (mnt1, edge12)

**Found by** models testing the mount and its edge cases.

**Symptom.** After 22 s without a network, a blocked `write` or `mkdir` got `EIO`, and `--write-back` discarded its batch. `put -r` exited with 6 after a suspension.

**Cause.** A shard forgot a session's outcomes when the session ended. The resent request got `SessionExpired`, and the client could not tell whether its first copy had applied.

**Fix.** From feature level 2 on, a shard keeps the slots of ended sessions (`internal/server/meta/session/retention.go`). An abort reads them. If the operation has
applied, the call returns its result. Otherwise it is repeated under a new session, which first checks the caller's locks. Each ended session gets a record, even without
slots, because a missing slot proves something only while that record exists.

**Rejected.** Treating a request as unsent if it reached no connection covers only a reset. On a silent link the request is written, and it can also be the reply that is lost.
Repeating a `put` after an unknown outcome is unsafe, because the first link can apply after the second.

**Cost.** Up to 64 MiB per shard, and two keys per ended session and shard. Sealed results stay for 24 hours of service time, and then until another session opens or ends.
An abort of an ended session cannot be checked against its owner, so the operation's random nonce is what protects the result.
The outcome is still unknown below level 2, once the record is dropped, and in a shard that never saw the session live.

**Tests.** `TestCallsApplyOnceAcrossOutageThatEndsTheSession`, `TestRetainedOutcomeIsExactOrUnknown`. `TestCloneEndsSessionEverywhere` used a refused abort to detect the session's end, and now reads the shard's state.
