# load4: the locks of thousands of crashed clients outlast the timeout

**Found by** a model testing under load.

**Symptom and cause.** With 6,000 crashed clients, the last lock ended after 89 s. Each session took its own queries and Raft rounds, in turn.

**Fix.** 256 sessions at a time share their rounds, in the task of [load3](load3-ended-importer-keeps-locks.md). The lock ends after 15.6 s.

**Cost.** None measured.

**Test.** `TestLockEndsPromptlyBesideManyExpiredSessions`.
