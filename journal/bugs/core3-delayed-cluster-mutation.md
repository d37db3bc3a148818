# core3, core6: a delayed copy of a cluster mutation applies again

**Found by** a model testing the core.

**Symptom.** On a link that lost packets, a deleted snapshot came back (core3), an undeleted volume was deleted again, and an earlier quota replaced a later one (core6).
Every command had exited with 0.

**Cause.** `metaclient.Call` sends several copies and abandons none, and the kernel retransmits even after the process has ended. The handlers were idempotent,
which suffices only while nothing else changes the same state between two copies.

**Fix.** One mechanism below every method that is declared with `AsMutation` (`internal/server/mutation`). `Call` first gets an ID from `BeginMutation`, and puts it in front of
each copy. The Raft entry that makes the change records the ID and its result, and a later entry with that ID returns the result and changes nothing. That covers commands and
the entries that change the topology. The handler still waits for enforcement after a duplicate.

- A mutation that changes nothing, such as the cancellation of no drain, is recorded too. Its copy would otherwise cancel a later drain.
- The group keeps 16,384 records. An ID contains the record count at its creation, so one whose record may be gone is refused. No clock is involved.
- The server binds the ID to the caller and the request. Otherwise a reused ID would make `RedeemInvitation` certify a key that it had not checked.
- A named snapshot takes effect with its publication. A copy still cuts the shards, and that cut is discarded. A copy of a temporary snapshot's creation makes another, which ends with the session.

**Rejected, reasoned only.** An expected version in each request needs a separate rule for each of 22 methods. A record in the leader's memory is lost with the leader.
Records that expire after a period save the round trip, but a paused forwarding server can outlast any period.

**A mistake.** The first version hid a command with an ID from the functions that read unapplied entries, so after a crash a revoked administrator could force a rejoin.
`TestRevokedAdministratorCannotForceRejoin` showed it. They now share `decodeLoggedCommand`.

**What remains.** Clients of the previous release, and clusters below feature level 2, send no ID. A mutation that ended with "outcome unknown" can still apply later, once.

**Cost.** One more round trip and a linearizable read for each cluster mutation, and a log entry for one that changes nothing. Without a quorum the first step fails,
so the exit code is 5 again instead of 6.

**Tests.** `TestDelayedCopyOfMutationChangesNothing` records the requests of all 22 methods on the wire and sends each again after its inverse. Before the fix it failed for
`SetQuota`, `SetSnapshotSchedule`, `CreateSnapshot`, `PlaceHold` and `RevokeAdministrator` (a second audit entry), and could not continue past the restored hold.
Also `TestMutationIDIsBoundToItsRequest`, `TestMutationIDNeedsFeatureLevel2` and `TestIDIsRefusedOnceItsRecordIsDeleted`.
