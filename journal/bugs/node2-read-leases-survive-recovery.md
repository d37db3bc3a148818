# node2, probe3: read leases survived `force-rejoin`

**Found by** a model testing the mount, and by one testing the operator's tools. A mount that kept running returned old bytes after later writes, and lost 7 of 8 updates under `flock`.

**Cause.** The recovery lost the grant of a lease, but kept its holder's record with the same incarnation. Each renewal then extended a lease that nothing would recall.

**Fix.** A shard's recovery gives each holder a new incarnation, at which clients of both releases with leases drop them. An incarnation also contains the recovery's number, because a recovery reuses log indices.
That number is 0 while a server of an earlier release can apply the log.

**Test.** `TestRecoveryEndsReadLeases` failed before. The reproduction scripts now show no stale read and no lost update.
