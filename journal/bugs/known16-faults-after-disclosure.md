# known16: faults after a disclosure use up an append's attempts

**Found by** the project. A review of [the fix for lost leases](hist10-failed-combiners.md#lost-leases) found that this part remains. It is open.

**Symptom.** A client is paused six times, each time between its append's last put and its commit, while another client appends. The append fails without effect; without a timeout it takes 66 s.

**Cause.** The servers have then seen six times, on six bases, whether the append adds a block.

**Why no fix keeps the bound.** A commit needs durable blocks and names the new block count, so some interval always lies between the disclosure and the commit. If the holder stops in it, either the other
writers wait for it without limit, or they change the base and the append needs another draft. The client cannot tell that from a server that [bisects its size](../length-oracle.md).
Sending the blocks with the commit would cover a pause of the client, but not a failover, and only for small appends.

**Test.** `TestAppendOutlastsSixPausesBeforeItsCommit`, an expected failure.
