# rec1: with one storage server down, a revocation fails other members' writes

**Found by** a model checking recorded histories.

**Symptom.** A few writes failed after 30 s when a key epoch started while a storage server was down.

**Cause.** Storage servers learn of an epoch at different times. One confirmed a put, and the other answered `StaleKeyEpoch`. A put ended only on two refusals, so it waited
for the dead server, and its client never sealed the blocks again.

**Fix.** One `StaleKeyEpoch` ends a put while another server is unreachable, silent or stuck. The client then loads the keyring, which it verifies as before. While the other two answer,
one server's false claim still changes nothing.

**Cost.** A server that lies while another is down fails a write at once, which would otherwise wait for the other's return.

**Test.** `TestPutWithOneStaleKeyEpoch`.
