# oper10: force-rejoin revives a revoked administrator

**Found by** a model testing the operator's tools, by reading.

**Symptom.** With one metadata server down, `cluster revoke-admin bob` took effect, and exited with 6 to name that server. The other two then lost their disks.
After `force-rejoin`, bob's `backup confirm --yes` exited with 0 and admitted the members.

**Cause.** The revocation is stored only in the cluster group. A recovery suspends the members, but no administrator's or operator's certificate.

**Rejected, without building them.**

| Option | Why not |
| --- | --- |
| Accept the confirmation only from the caller of `force-rejoin` | The revived certificate can run that command too, and keeps all of its other rights. |
| Ask the storage servers' gates | They keep revocations only in memory, so a power failure defeats it. |
| Sign the revocation and save it on every node, like a server's | `revoke-admin` would need the authority's key, and the revocations a new format. The key belongs offline, every script would change, and earlier revocations would stay unsigned. |

**Fix.** Each server's gate stores the revoked names before it confirms a revocation (`access/revocation_list.go`). A forced rejoin collects the lists of all servers that answer,
among them a majority of the storage servers, and the next leader commits those that the access log lacks.

**Cost.** The lists are unsigned. During a forced rejoin, a modified storage server can have other administrators than the caller revoked, which the audit log shows. It can admit nobody.

**Test.** `TestAdministratorWhoseRevocationWasLostCannotConfirm`, which failed before.
