# key3: a failed backup claimed a partial effect

**Found by** a model testing the fix of [hist5's twins](hist5-definite-error-after-effect.md#twins), from which it came.

**Symptom.** With the storage servers down, `backup create` exited with 6.

**Cause and fix.** Its temporary snapshot counted as a step that had taken effect, and no longer does.

The report also said that `revoke-admin` exits with 6 when a server has not confirmed it. That is intended: the revocation has applied, so 5 was wrong.

**Test.** `TestFailedBackupExitsWith5`.
