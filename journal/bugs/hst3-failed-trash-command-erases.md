# hst3: `trash purge` and `trash policy` exit with 5, and erase the trash

**Found by** a model testing the core.

**Symptom.** With the leader paused beyond the timeout, 4 of 56 commands reported "unchanged" and applied afterwards.

**Cause.** The mistake of hist5 in newer methods: they were not declared as mutations. Nor were `RestorePeople`, `AddGrants`, and the commands of `ChangeSite` that detach, fence and promote.

**Fix.** All are declared with `AsIdempotentMutation`, which gives the errors of `AsMutation` without its mutation ID. A server of the previous release cannot parse that ID, and the handlers accept duplicates. A test now demands a declaration or a stated reason for every method of clients.

**Cost.** Without a quorum, these commands exit with 6 instead of 5 once they have sent their change.

**Test.** `TestTimedOutTrashChangeHasUnknownOutcome`, `TestEveryChangingMethodIsDeclaredAsMutation`.
