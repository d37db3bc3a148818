# lead2c: a restore from before the upgrade kept its key

**Found by** a model testing the operator's tools, by reading.

**Symptom.** The second release restored a volume, and the cluster was upgraded before `backup confirm`. An administrator's `put` then sealed data under the restored key, as in [lead2](lead2-restore-revives-revoked-key.md).

**Cause.** Only the publication and the confirmation retired the key, and that release's publication did not.

**Fix.** Once the cluster has feature level 2, each leader of the cluster group proposes to retire the key of every suspended volume that has no retired epoch.

**Rejected.** Deriving the retirement from the suspension when a gate asks: gates cache the answer, and an older leader's confirmation would not invalidate it.

**Cost.** Such a volume becomes read-only during the upgrade, until its confirmation. A client of the second release reports the refusal as corruption, with exit code 7. Writes before feature level 2 still use the old key.

**Test.** `TestUpgradeRetiresKeyOfUnconfirmedRestore`.
