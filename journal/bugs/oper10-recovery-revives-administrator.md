# oper10: force-rejoin revives a revoked administrator (open)

**Found by** a model testing the operator's tools, by reading.

**Symptom.** With one metadata server down, `cluster revoke-admin bob` took effect, and exited with 6 to name that server. The other two then lost their disks.
After `force-rejoin`, bob's `backup confirm --yes` exited with 0 and admitted the members.

**Cause.** The revocation is stored only in the cluster group. A recovery suspends the members, but no administrator's or operator's certificate.

**Options, none built.**

| Option | Why not |
| --- | --- |
| Accept the confirmation only from the caller of `force-rejoin` | The revived certificate can run that command too, and keeps all of its other rights. |
| Ask the storage servers' gates | They keep revocations only in memory, so a power failure defeats it. |
| Sign the revocation and save it on every node, like a server's | `revoke-admin` would need the authority's key, and the revocations a new format. This is the likely fix. |

**Until then,** the procedure repeats each recent `revoke-admin` first, which refuses the certificate again. The audit log names the caller of each confirmation.

**Test.** `TestAdministratorWhoseRevocationWasLostCannotConfirm`, expected to fail.
