# sec6: a concurrent approval survived a revocation

**Found by** a model testing members and access.

**Symptom.** In 3 of 60 races, `member approve` and `member revoke` both exited with 0, and the device got the new key.

**Cause.** A revocation that found only an invitation started an epoch with every listed device, including one approved meanwhile.

**Fix.** That epoch now removes the member too. An approval either commits before it and is removed, or conflicts with it and finds its invitation cancelled.
The servers needed no change.

**Cost.** None.

**Test.** `TestRevocationOverridesConcurrentApproval`.
