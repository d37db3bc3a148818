# key2, key4: two costs of the private key epoch

**Found by** a model testing the fix of lead2b.

| | key2 | key4 |
| --- | --- | --- |
| Symptom | A confirmed member could not extract a backup from before the confirmation. | The previous release's `backup confirm` exited with 0, and the members still could not read. |
| Cause | `extract` took the backup's withheld grant for a key, and did not try the live keyring. | That client starts no epoch, and the server accepted its request. |
| Fix | A withheld grant counts as absent. | While a grant is withheld, the server accepts only a confirmation that says that its client knows private epochs. |
| Test | `TestConfirmedMemberExtractsBackupOfPrivateEpoch` | `TestOlderClientConfirmsPrivateEpoch` |

The server looks at the grants and not at the suspension, so that the rule also covers a restore of such a backup. key2 and key4 were rerun on real processes.

**Cost.** The member needs the live volume to extract such a backup. A confirmation has one more call, and reads the volume's grants.
