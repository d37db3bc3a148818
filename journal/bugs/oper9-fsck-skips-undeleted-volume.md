# oper9: fsck exited with 0 without checking an undeleted volume

**Found by** a model testing the operator's tools, by reading.

**Symptom.** A check with `--checkpoint` was interrupted while a volume was deleted, and resumed after `volume undelete`. It counted 251 of 253 entries, and exited with 0.

**Cause.** The roots of the traversal are chosen once, and the note on deleted volumes comes from a listing at the end. An undeletion during a single run had the same effect.

**Fix.** The checkpoint lists each volume that the check has skipped as deleted. If one of them exists at a resumption, the check starts again. If one exists at the end, it fails.

**Rejected.** Adding the volume's root to the pending directories: its blocks have not been authenticated either.

**Cost.** An undeletion discards the progress. Each run lists the deleted volumes twice more. A checkpoint of an earlier release has no such list, and no version, so its check starts again: on real processes, resuming it had counted 900 of 902 entries. As before, a volume that is created or restored during a check is outside it.

**Tests.** `TestFsckCoversUndeletedVolume`, `TestFsckResumesOnlyCheckpointOfItsVersion`.
