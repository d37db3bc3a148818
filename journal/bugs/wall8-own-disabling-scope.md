# wall8, wall9: a person's own `person disable --device` named too much, or found too little

**Found by** a model testing the change for [wall7](wall4-indirectly-approved-device.md) on real processes.

**Symptom.** A former administrator, now a reader, got the names and fingerprints of invited members that `member list` refuses her (wall8, a regression).
If the lost laptop's invitee had revoked her role, the command exited with 0, and the invitee read what she later wrote through her group (wall9).

**Cause.** The search for a member covered the volumes with any stored role. That decided both what was found and what was shown.

**Fix.** The search covers all volumes for every caller. Where the calling device is no administrator, the reply has only a count, and the command fails and asks for an operator.
A page token is the key of an approval, so no page starts or ends inside such a volume.

**Cost.** A member's command reads all approvals, as an operator's does, and a page can exceed its limit by one volume. The member learns the count and, at a page's end, a volume's ID. Older clients ignore the count.

**Tests.** `TestPersonListsDevicesThatLostDeviceApproved`, after a demotion and a revocation. `TestApprovalPagesVisitEachApprovalOnce`, for the tokens.
