# sec3: a revoked operator could run force-rejoin

**Found by** a model testing members and access.

**Symptom.** After the metadata servers restarted without a quorum, `cluster force-rejoin` with a revoked certificate exited with 0 and took effect.

**Cause.** The gate learned of revocations only from a quorum read, and admits the commands for an outage without one.

**Fix.** Without a lease, a metadata server looks the caller up in its replica of the access log, and in the entries that it has not applied: after a crash the revocation may be only there.
Before a forced rejoin it also asks its peers, since its own disk may be empty.

**Cost.** `force-rejoin` waits up to 2 s on each server for a peer that does not answer.

**Storage servers.** One that restarted during an outage still served a revoked operator. The stored list of [oper10](oper10-recovery-revives-administrator.md) fixes that,
and replaces the lookup in the replica. `TestStorageServerRefusesRevokedOperatorAfterRestartInOutage` failed before.

**Test.** `TestRevokedAdministratorCannotForceRejoin`.
