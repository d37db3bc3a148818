# acl16: a move between two groups of a volume lost its key

**Found by** a model testing people, groups and walls.

**Symptom.** After `group add tax bob` and `group remove litigation bob`, Bob had the role, but "the key of epoch 2 is not granted".

**Cause.** `tax` was expanded. The servers took the grant to `litigation` for his own, so the addition wrapped no key to him.

**Fix.** From feature level 4 on, each device of an expanded group gets a grant of its own. A removal ends with [the check of a person's devices](../person-access.md), which finds the gaps that earlier additions have left.

**Cost.** One more grant for such a device.

**Test.** `TestMoveBetweenGroupsKeepsKey`.
