# names1 (open): a metadata server of the other site can forward calls

**Found by** a model fixing [code1](code1-revocation-refuses-standbys-server.md) and [proxy1](proxy1-any-metadata-certificate-forwards.md).

**Symptom.** In a pair whose standby the fourth release created, a metadata server of one site can call the other in any member's name.

**Cause.** Both sites have the same authority and server names, and the check of a proxy compares only names.

**Not covered by the fix of [twin2](twin2-revocation-prevents-fence.md).** That one identifies the other site by the address that it dials, which an incoming call lacks. Checking only proxies would not be enough either, since
Raft and every other call between metadata servers also identify the caller by name. The topology would have to record each server's key, and every join with a new key would need a quorum. That was not built.

**Test.** `TestServerOfSameNameInOtherSiteCannotForwardCall` is expected to fail.

**No fix exists without a new record or new keys.** A listener sees only the caller's certificate, and those of the two servers differ only in their keys and dates, which the cluster has never stored. The cluster ID that a caller announces is not secret.
Asking the recorded address for its key would supply that record, but would refuse an honest peer behind a one-way link, which Raft and the tunnels must survive. The rest of twin2 is fixed, so such a pair still fences.

**Attempt.** A build compared the source address of a proxy's connection with the host that the topology records for its name. Both tests of forwarding passed with it, in the simulation, where each host has one address.
It was dropped, because the source need not be that host. On Linux, a connection to 127.0.0.3 came from 127.0.0.1, and servers dial from no fixed address, so NAT or a second interface would refuse honest proxies in every cluster.
It also tells no two sites on one host apart, and leaves Raft's calls as they are.
