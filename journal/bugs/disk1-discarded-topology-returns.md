# disk1: a returning server imposed a discarded topology

**Found by** a model testing the recovery fixes.

**Symptom.** `force-rejoin` lost a drain. A server that `--lost` had named then started on its disk, and the recovered servers deleted their replicas: 0 of 12 later files remained.

**Cause.** The highest version of the topology won, from any source. It is a log index, which a recovery did not raise.

**Fix.** `consensus/lineage.go`. A recovery of the cluster group forks the topology: its version moves to the recovery's range, and it lists the version and log position that it
continues. No holder votes until every reporting server has recorded the fork. A server whose topology is later than the fork's origin stops, even if its admission was lost too.
A server with other forks, from an independent recovery, gets no report and never votes.

Rejected: committing the new version after the election leaves a window with writes. Letting the returning server adopt the fork fails if shards were added, because a server's
groups never shrink. The fork includes the log's unapplied topologies, which it would otherwise override.

**Cost.** A recovery takes one more survey. The topology keeps about 20 bytes for each.

**Limits.** A majority of the discarded history that cannot reach the recovered servers, or never stopped, continues by itself. A `replace-meta` whose commit no survivor had learned of must
be repeated. A server that adopts the discarded topology before it hears of the fork stops too; it erases nothing.

**Tests.** `TestDiscardedTopologyIsNotAdopted`, `TestServerOfIndependentRecoveryChangesNothing`, `TestRecoveryKeepsUnappliedTopology`, the even `drain` seeds of `TestForceRejoin`, and the last
misfit of `TestNoSingleServerDamagesTheOthers`. `model/rejoin.pml` does not have forks.
