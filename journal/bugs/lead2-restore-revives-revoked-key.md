# lead2: a restore revived a revoked member's key

**Found by** a model following up earlier findings.

**Symptom.** A member who joined after a backup and was revoked before the restore could decrypt data written after it.

**Cause.** The restore reinstated the backup's epoch, and no list showed that member, so no revocation started another.

**Fix.** The gates refuse all ciphertext from the restore until an epoch starts after the confirmation. An earlier epoch does not count, because it is wrapped
to unconfirmed devices. `backup confirm` starts the epoch if it can. A confirmation after a recovery of the cluster group retires the key in the same way.

**Cost.** A restored volume is read-only until then, and a restore needs feature level 2. The original script confirms in a cluster that lacks the keys and then
writes there, so it ends without a verdict; a copy that first starts an epoch there passes. The time between a recovery and its confirmation
was left open, as [lead2b](lead2b-recovered-key-seals-new-data.md).

**Test.** `TestRestoredKeySealsNoNewData`, `backup.txtar`.
