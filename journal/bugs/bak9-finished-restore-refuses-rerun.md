# bak9: a restore that was interrupted in its last step does not resume

**Found by** a model testing backups.

**Symptom and cause.** Once the volume was published, the same command said "restore it into another cluster", because its first step saw only that the name was taken.

**Fix.** If the volume is the restore of the same backup and still awaits `backup confirm`, the command writes nothing, says so and succeeds. After the confirmation it is refused as before.

I first assumed that nobody can change an unconfirmed volume. An existing test showed that a cluster administrator can, so the command says that it left the volume as it is.

**Test.** `TestFinishedRestoreCanBeRepeatedUntilItsConfirmation`. `TestRestoreKeepsEverything` now confirms the members before it expects the refusal.
