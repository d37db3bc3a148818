# model2: a change of role failed if a metadata server crashed

**Found by** [the model test](../access-model.md), in 3 of its first 30 seeds.

**Symptom.** `member grant` for a member with another role failed with "outcome unknown: already exists" after a failover of a second.

**Cause.** The command replaces the approval when `AddMembers` answers `Exists`. A refusal that follows an unanswered copy counts as an unknown outcome.

**Fix.** That refusal is definite: only a new epoch replaces an approval, and every copy is for the current one. All senders of `AddMembers` now share a function that says so.

**Cost.** None.

**Test.** `TestRoleChangeOutlastsCrashOfLeader`.
