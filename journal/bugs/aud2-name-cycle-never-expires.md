# aud2: names in the file audit that form a cycle never expired

**Found by** a model, as a lead from [aud1](aud1-prefetch-loops-on-name-cycle.md).

**Symptom.** After `rmdir b/a`, a restore of `a`, `mv b a/b` and `rmdir a/b`, both sealed names outlasted all records.

**Cause.** The name of a removed file counts as a reference to its parent's. That of `a` stayed after the restore, so the two referred to each other.

**Fix.** A directory from which an entry is removed exists, so the removal clears that directory's own removed entry. A new reference then always ends at a name without a parent, and closes no cycle.

**Cost.** One more read, of a key that the removal changes anyway. It applies from feature level 4 on. A cycle that was stored earlier stays until a removal in either directory, but a rekey reseals it.

**Test.** `TestNamesOfMutuallyRemovedDirectoriesExpire`.
