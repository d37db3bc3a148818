# expired1: a write across a force-rejoin got "session expired"

**Found by** one of four CI runs, in `TestIncompleteFileIsNotOverwrittenBeforeTheRepair`. With `-cpu 4` on a loaded machine, it failed 16 times in 44.

**Cause.** A recovered shard refuses the old session, so the client opens another. The shard's report of its recovery ends all sessions. If that applied between
the opening and the read that follows it, `OpenSession` itself answered `SessionExpired`, which no caller expects.

**Wrong guess.** `CheckRecovery`, and then the abort that follows its refusal. That was another gap: a shard retained the outcomes only of sessions that it had seen alive
or had slots for. For a session that began and ended between two of its copies, or during its outage, the abort failed, and the call ended with `OutcomeUnknown` although nothing had applied.

**Fix.** The leader opens another session. From feature level 4 on, a shard records the highest session whose outcomes it has dropped. Above that, an ended session
without a slot has applied nothing.

**Cost.** One key per shard.

**Tests.** `TestOpeningOfSessionSurvivesConcurrentRecovery`, `TestAbortAnswersForSessionThatEndedBeforeShardLearnedOfIt`, `TestAbortAnswersForSessionThatShardNeverSawAlive`.
