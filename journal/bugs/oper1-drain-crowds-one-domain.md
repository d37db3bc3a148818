# oper1: a drain put all copies in one failure domain

Found by a model testing the operator's tools.

- **Symptom:** with racks of 2, 2 and 4 servers at 65%, two drains succeeded and `status` was healthy. The loss of the large rack then lost 609 of 3,292 files.
- **Cause:** the fix of stor2 made `selectTarget` skip servers without space, and `mustWaitForDomain` waited only for servers that were down.
- **Fix:** a drain also waits for a server that lacks space, and a move that a full server blocks returns to the draining one (that path has no test of its own).
  A repair still takes any domain, and `status` reports such groups.
- **A bug of that fix:** every such group was a problem, so a small server in a third domain made a cluster of two domains unhealthy for ever. Two copies in one domain are now
  a warning (`TestSmallServerInThirdDomainLeavesClusterHealthy`). All three remain a problem, because the loss of that domain loses them (`TestAllCopiesInOneDomainAreAProblem`).
- **Test:** `TestDrainWaitsForSpaceInItsFailureDomain`.
- **Cost:** such a drain waits until space is added. Draining every server of a domain still gives up that domain.
