# conn4: an erased volume listed as empty

**Found by** a model testing the clients.

**Symptom.** An administrator's running mount listed the root of an erased volume without entries or an error. It could also read a deleted volume until its
purge (part of known41).

**Cause.** The gate checked the deletion only for ciphertext, and a root without an inode looks new.

**Fix.** The gate refuses every request that names a deleted volume, except the steps of a revocation, and an administrator's gets and inode listings, which
follow a checked request. `TestTrapReadDuringPurgeStopsNoServer` now accepts that refusal.

**Cost.** An administrator's first request for a volume on each metadata server reads the cluster group.

**Test.** `TestAdministratorCannotReadDeletedVolume`.
