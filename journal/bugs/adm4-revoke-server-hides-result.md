# adm4: without a quorum, `revoke-server` hides its result

**Found by** a model testing the operator's tools.

**Symptom.** With two of three metadata servers down, the command said only "cluster unavailable", although the third had the revocation.

**Cause.** It took the list of servers from the cluster group, which needs a quorum.

**Fix.** After a third of its timeout it calls the servers of the `cluster` directory, and reports each. It still fails, because that directory may lack a server.

**Test.** `TestRevocationWithoutQuorumNamesTheMissedServers`.
