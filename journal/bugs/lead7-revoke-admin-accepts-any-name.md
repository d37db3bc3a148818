# lead7: `revoke-admin` of a mistyped name looked like a success

**Found by** a model following up earlier findings.

**Symptom.** `revoke-admin Bob` printed nothing, and `bob` kept his access.

**Cause.** Certificates are issued offline, so the servers knew no names.

**Fix.** The cluster records a name at its first connection. For any other, the command warns and lists the administrators that remain. It still revokes, since
a stolen certificate may be unused. It also fails if a server has not confirmed: administrators need no lease, so a server that is cut off goes on serving one.
Requiring a lease instead would stop administrators' reads in every outage of the cluster group.

**Cost.** One command per name. `revoke-admin` exits with 5 while a server is down.

**Test.** `recover.txtar`, `TestAdministratorRevocationNamesSilentServers`.

## A server that is cut off

Administrators now need the lease too, so such a server stops serving them after 5 s, as it does members (`TestCutOffServerRefusesRevokedAdministrator`).
The rescue commands have no fix: they exist for a server without a quorum, which cannot tell an outage from a partition behind which a revocation was committed.

**The attempt.** The server required the revocations of a majority of the storage servers. The test's request was then refused with "0 of 3 storage servers answer". The same revoked caller repeated it with those three in `--lost-storage`, and was accepted.
That option must exempt them, or no cluster could recover after their loss. The check would also have stopped `resume`, and a rejoin that recovers no group, while the storage servers are down. It was dropped.
`TestCutOffServerRefusesForceRejoinOfRevokedAdministrator` is expected to fail.

As a proof: in one history, the majority is destroyed and an administrator runs `force-rejoin --lost` at the survivor. In the other, the majority is cut off, revokes that administrator, and the same request arrives. The survivor's disk and all
messages that it receives are equal, so it accepts both or neither. Only a credential that cannot be revoked at all, such as the authority's key, would separate them, and then no operator could end an outage without it.
