# names1 (open): a metadata server of the other site can forward calls

**Found by** a model fixing [code1](code1-revocation-refuses-standbys-server.md) and [proxy1](proxy1-any-metadata-certificate-forwards.md).

**Symptom.** In a pair whose standby the fourth release created, a metadata server of one site can call the other in any member's name.

**Cause.** Both sites have the same authority and server names, and the check of a proxy compares only names.

**Test.** `TestServerOfSameNameInOtherSiteCannotForwardCall` is expected to fail.
