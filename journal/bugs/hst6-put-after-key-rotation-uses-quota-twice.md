# hst6: a put after a key rotation was charged twice

**Found by** a model testing random histories against a model of the quota.

**Symptom.** After `member revoke`, a running client's put of 3 MiB under a quota of 5 MiB got `ENOSPC` for about 100 s.

**Cause.** A creation noted the key epoch before the commit of its contents, which loads the new key. It then took them for retired, committed a second copy, and deleted the first 90 s later.

**Fix.** A creation keeps its contents, and reseals those blocks that are under an earlier epoch. That also covers a rotation between the commit and the link, which a later
reading of the epoch alone would not.

**Cost.** Two lookups, once after each rotation.

**Test.** `TestCreationAcrossKeyRotationStoresOneFileUnderNewKey`.
