# audit2-names: a rekey skipped the removed names in the file audit

**Found by** a model reviewing the known bugs.

**Symptom.** After a rotation and `volume rekey`, the record of a removal has the same sealed name as before, which the retired key opens.

**Cause.** The rekey does not visit the file audit.

**Fix.** Each pass of a rekey ends with the audit: it lists the sealed names under older epochs, in records and in the names of files, and replaces each if it is unchanged. Erasing them instead would have hidden paths from the audit.

**Cost.** Two methods and a command at feature level 4, and two scans of the volume's audit per rekey. No server can tell a reseal from a forgery, so it needs an administrator, as the trash does: a writer's rekey now fails at its end if anything was
renamed or removed under an old key within 90 days. A record's key still has a hash of the name, which confirms a guess, as that of an entry does.

**Tests.** `TestRekeyResealsRemovedNamesInFileAudit`, for all four stored copies, and `TestWriterRekeysOnlyIfFileAuditHasNoRetiredName`.

**Beside a standby,** the reseal [waits until that has the epoch](audit4-failback-loses-resealed-names.md).

**Open.** The audit stays at its site, and a standby takes no change from members. So a former primary keeps its names under their old key until a rekey after the next switch. Resealing them through the mirror would need
a key, which it has not. `TestRekeyCoversAuditedNamesOfFormerPrimary` is expected to fail.
