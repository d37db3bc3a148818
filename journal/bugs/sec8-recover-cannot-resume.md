# sec8: an interrupted `recover` could not be repeated

**Found by** a model testing members and access.

**Symptom.** The second run failed with "key.pem has other contents".

**Cause.** It issued a new key into files that are never replaced.

**Fix.** Complete credentials of the same name are reused, incomplete ones removed, and others refused. `cluster add-operator` had the same flaw.

**Cost.** None.

**Test.** `recover.txtar`.
