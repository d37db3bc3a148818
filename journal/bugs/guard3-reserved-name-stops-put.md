# guard3: a local `.snapshots` stopped `put -r` into the root

**Found by** a model testing the fixes of revocations.

**Symptom.** None of 30 other files arrived, in any rerun.

**Cause.** The fix of [known22](known22-stored-entry-hides-snapshots.md) refused the name with `PermissionDenied`, which a transfer takes for a denial of the whole volume.

**Fix.** The refusal is `InvalidArgument`. The transfer reports that entry and copies the rest.

**Cost.** None.

**Test.** `TestPutContinuesPastReservedName`.
