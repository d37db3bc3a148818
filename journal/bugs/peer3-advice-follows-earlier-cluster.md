# peer3: advice follows the servers of an earlier cluster

**Found by** a model testing [peer1](peer1-old-disk-knows-no-peer.md)'s fix, which caused it. After a restore from backups, added servers of the earlier cluster booted and called a founder with an empty disk.
`force-rejoin` was refused, and `status` advised listing those callers, which bound the empty disk to the earlier cluster and stopped the intact servers.

**Cause.** A server without a cluster ID records the callers of any cluster, and the commands compared topologies without their cluster IDs.

**Fix.** A status has the cluster ID. A bound server lists only callers of its own cluster. The commands follow the callers of an unbound one only if every server that they reach is empty, and the advice then
starts with the case of a restore. If they reach two clusters, `status` and `cluster resume` name both and do nothing else.

**Cost.** `cluster resume` is refused until the earlier cluster's servers that the configuration lists are stopped.

**Test.** `TestServersOfEarlierClusterMisleadNoRecovery`. The finder's script passes on real processes.
