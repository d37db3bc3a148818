# load3: the cleanup of an importer's session keeps crashed clients' locks

**Found by** a model testing under load.

**Symptom and cause.** A lock outlived its holder by 78 s. The leader settled all 250,000 creations of an earlier session before it dropped the next one's locks.

**Fix.** Locks are dropped by their own task, and each session gets one step of cleanup per pass. The lock ends after 15.8 s.

**Cost.** None measured.

**Test.** `TestLockEndsPromptlyBesideExpiredImporter`.
