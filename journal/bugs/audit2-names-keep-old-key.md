# audit2-names (open): a rekey skips the removed names in the file audit

**Found by** a model reviewing the known bugs.

**Symptom.** After a rotation and `volume rekey`, the record of a removal has the same sealed name as before, which the retired key opens.

**Cause.** The rekey does not visit the file audit.

**Test.** `TestRekeyResealsRemovedNamesInFileAudit` is expected to fail.
