# key2, key4: two costs of the private key epoch (open)

**Found by** a model testing the fix of lead2b. No fix has been tried.

**key2.** A backup stores the withheld grants, and `extract` does not use the live keyring instead. `TestConfirmedMemberExtractsBackupOfPrivateEpoch` shows it.

**key4.** The server accepts the confirmation of an older client, which starts no epoch. `TestOlderClientConfirmsPrivateEpoch` shows it.
