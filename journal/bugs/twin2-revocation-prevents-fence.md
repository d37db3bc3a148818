# twin2 (open): in a pair with shared server names, a revocation prevents the fence

**Found by** a model testing the fixes of code1 and dr14. The fourth release has it too.

**Symptom.** The primary's three metadata servers are replaced and revoked. After a later promotion both sites acknowledge writes, although they reach each other. 2 of 2 runs; a new pair passes.

**Cause.** It is the rest of [names1](names1-sites-share-server-names.md): the revocations cover the standby's servers of those names, and `fetchPeerSite` takes a refused certificate for silence.

**Open.** `revoke-server` fails and names the servers that need new keys, but only after it has revoked, since a stolen key must be revocable. No fix was tried. `status` should also warn of a peer that has not answered for a minute.

**Test.** None.
