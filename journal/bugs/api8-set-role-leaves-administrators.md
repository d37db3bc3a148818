# api8: `member set-role` left unintended administrators

**Found by** a model testing the SDK, the commands and WebDAV.

**Symptom.** `--device ''` promoted all of a member's devices. After a member's demotion, `approve` admitted a pending device as an administrator.

**Cause.** `set-role` lacked two guards of `revoke`: the refusal of an empty `--device`, and the cancellation of invitations.

**Fix.** It refuses the empty value. If a selected invitation offers a higher role than the new one, it cancels the invitations that `revoke` would, before it starts the epoch.

**Cost.** The member's invitations with lower roles are cancelled too, because servers select invitations only by member or by joined device.

**Tests.** `TestRoleChangeCancelsInvitationsWithHigherRole`, which failed before, and `members.txtar`.
