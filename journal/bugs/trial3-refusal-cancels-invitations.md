# trial3: a refused `member set-role` cancelled invitations

**Found by** a model testing recent fixes.

**Symptom.** An administrator's `set-role` of their own name exited with 2, and their invitations were gone. `member revoke` did the same, in the second release too, and also for an ambiguous `--device`.

**Cause.** Both cancelled first, and met the refusals only while building the key epoch.

**Fix.** They build a discarded epoch before they cancel. The cancellation still precedes the real epoch, because otherwise a concurrent approval would survive ([sec6](sec6-approval-survives-revocation.md)).
A failure after it, such as a server's refusal, names the cancellation and exits with 6.

**Cost.** One more listing of the members if there is an invitation to cancel.

**Tests.** `TestRefusedMemberChangeKeepsInvitations`, which failed before, and `TestFailureAfterCancellationIsNotDefinite`.
