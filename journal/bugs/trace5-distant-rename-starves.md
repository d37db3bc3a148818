# trace5: a distant client cannot rename a file that a nearby one keeps replacing

**Found by** a model testing the core.

**Symptom.** A mount replaced a file every 20 ms. At a round trip of 100 ms, `blindfs mv` of it failed after 30 s, and `mv` on a mount was still blocked after 45 s.

**Cause.** A sealed name binds its child, so a rename is a lookup and a compare-and-swap. It lost every round.

**Fix.** After three conflicts the client reserves the source entry, or both entries of an exchange, as it does [for attributes](../contended-inodes.md). The leader delays other sessions' changes of those entries.
The reserved ID is a hash of the parent and the name hash, so no request field is new, and an older leader reserves an ID that nothing uses. Reserving the directory would delay unrelated names.

**Measured** on real processes: both finish within 2 s, in three runs.

**Cost.** Changes of that name wait for two round trips of the renamer, or up to 5 s if it crashes. Each change of names hashes its entries once more on the leader.

**Test.** `TestDistantClientRenamesBusyEntry`.
