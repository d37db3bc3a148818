# acl17: a repeated `member grant --group` gave no key

**Found by** a model testing people, groups and walls.

**Symptom.** After an interruption between its two steps, and a renewal of the group, the repetition exited with 0 and did nothing.

**Cause.** The client decided by its new approval whether the group needs an epoch, but the servers kept the earlier one with its withheld grant.

**Fix.** It decides by the stored grant.

**Cost.** One more request.

**Test.** `TestRepeatedGroupGrantSharesKey`.
