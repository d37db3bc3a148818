# outcome1: a definite error after a deposed leader's proposal

**Found by** a model checking histories, as a lead. [hist5](hist5-definite-error-after-effect.md) had left this case.

**Symptom.** The leader replicated a `volume create`, heard no acknowledgement and stepped down. Its successor committed the entry. The paused caller was
revoked before its retry, and exited with 4 although it had created the volume. Real processes showed that in 8 of 9 runs, and in none of 9 after the fix.

**Cause.** `NotLeader` was both the routine redirect and the answer of a leader that was deposed after proposing. The client counted that copy as having no effect.
A mutation ID does not help if the next copy is refused before it reaches the state machine. Operations on files and names are not affected: after such a refusal they ask the shard.

**Fix.** The server knows the difference. Every proposal of a cluster mutation waits in `awaitResult`, which marks the call. A marked call answers `Unavailable` instead of
`NotLeader` or `Overloaded`, with the same redirect. That also covers a later step of the handler, after the change has applied. The client then reports any refusal as
`OutcomeUnknown`. It follows a redirect whatever the code, so a failover takes no longer. Clients of both releases completed the call on real processes.

**Rejected.** Counting every `NotLeader` as unresolved would turn most "already exists" errors into unknown outcomes. The first version also marked preparatory steps, so a snapshot
whose name was taken during a failover had an unknown outcome, although only its ID was reserved. `WithoutMutationID` now excludes those.

**Cost.** A call that is refused anyway exits with 6 if its leader is deposed between its proposal and the commit, as it does if that leader crashes.
A leader of an earlier release still answers `NotLeader`.

**Tests.** `TestRefusalAfterProposalOfDeposedLeaderIsOutcomeUnknown`, `TestRetryAfterProposalOfDeposedLeaderSucceeds`,
`TestRefusalAfterPreparationOfDeposedLeaderIsDefinite`, `TestTransientErrorOfProposedMutationIsUnavailable`.
