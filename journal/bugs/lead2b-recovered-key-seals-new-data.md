# lead2b: after force-rejoin, new data was sealed under a key that a revoked device held

**Found by** the model that fixed [lead2](lead2-restore-revives-revoked-key.md), as a limit of that fix.

**Symptom and cause.** A recovery that lost a revocation reinstated the earlier key. Members were suspended, but an administrator of the cluster wrote under it until `backup confirm`.

**Fix.** The recovery retires every key. Until the confirmation, servers accept only private epochs: their key is wrapped to the signer and to the recovery identity, and every other
device gets a placeholder. An administrator's client starts one when a server refuses its change.

| Rejected | Why |
| --- | --- |
| A read-only volume until the confirmation, as after a restore | An administrator could not remove damaged files before admitting the members, and programs that write after `force-rejoin` would fail. |
| An ordinary rotation | It wraps the key to the revoked device. Servers withhold that grant, but it is on the same disks as the ciphertext. |
| Ordinary epochs for the repeated revocations | The first one's key would go to the second revoked device. |

**Cost.** From the first change to the confirmation, no other identity can read the volume, and only that one or `recover` can start the next epoch. A running mount of an administrator
can be that first writer. A client of an earlier release can neither write nor revoke before the confirmation. The audit log has one more entry.

**Tests.** `TestDeviceWhoseRevocationWasLostGetsNoKeyOfNewData`, `TestRecoveredKeySealsNoNewData`. `TestForceRejoin` checks the audit entry.
