# twin2: in a pair with shared server names, a revocation prevented the fence

**Found by** a model testing the fixes of code1 and dr14. The fourth release has it too.

**Symptom.** The primary's three metadata servers are replaced and revoked. After a later promotion both sites acknowledge writes, although they reach each other. The same follows if the standby's are replaced.

**Cause.** It is the rest of [names1](names1-sites-share-server-names.md): the revocations cover the other site's servers of those names. The site that has them refused the other, whichever dialled, and `fetchPeerSite` took that for silence.

**Fix.** The site that has revoked still dials the other's recorded addresses, and there accepts a revoked certificate that has one of its own servers' names. Such an answer can fence, but changes no address.
If the caller is the promoted site, it sends its state from a linearizable read, on which the old primary acts without asking back. So that this arrives before the first write, a check repeats its calls every 250 ms,
and a server's first check begins only once its cluster has a quorum.

| Rejected option | Why |
| --- | --- |
| Revoke a key instead of a name | Stored revocations and released clients have only names, and the authority does not know every key that it has issued. |
| Admit revoked servers to `GetSite` at the listener | A stolen key could then connect from anywhere, and the rule "revoked servers cannot connect" would need an exception in the transport. |
| Fence a primary whose peer's certificate is refused | The usual peer is a standby, so a revocation would stop the service. |

**Cost.** A revoked key of a site's own metadata server can fence that site, if its holder also answers at the other site's address. `mirror promote --fenced` undoes that. While the other site is down, a server serves up to 2 s later after its start.

**Test.** `TestRevocationOfSharedNameDoesNotPreventFence`, on real processes. Both cases failed before the fix with an acknowledged `mkdir`.

## Revocations in both sites

If each site had revoked the names of all the other's metadata servers, neither accepted the other's calls. That takes a site that has added and retired servers while it kept its first ones.

**Fix.** The fence needs an authenticated answer, but no authenticated caller. So a server whose call is refused asks again with a member's certificate that it issues for a random key, which no revocation covers.
`GetSiteEpoch` answers any certificate.

**Cost.** A revoked device or an invitation can learn the cluster's ID, role and site epoch. Both sites need this release.

**Test.** `TestMutualRevocationOfSharedNamesDoesNotPreventFence`, on real processes, failed before with an acknowledged `mkdir`.
