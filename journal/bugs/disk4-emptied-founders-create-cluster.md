# disk4: force-rejoin created a new cluster beside the intact servers

**Found by** a model testing the recovery fixes.

**Symptom.** Three founders had grown to five servers, and then lost their disks. After `force-rejoin` they formed an empty cluster with a new ID, and every storage
server exited, although the two added servers had every commit.

**Cause.** An emptied founder knows only the servers of its configuration. All of those were declared lost, so it took the cluster for a new one. A founder on a
disk from before the growth had the same gap, and recovered from its own old log.

**Fix.** Only a majority that `meta init` has prepared draws a cluster ID. The command sends the names and addresses of the servers that it has reached. Each server asks those for
their identities, and adopts the topologies of the ones that it did not know before a recovery can begin (`consensus/force_rejoin.go`). A first round checks the request on all
servers, and refuses if none has data.

The first version asked each server once, and failed right after a start, because the pool still remembered the refused connection. It now retries for 5 s.

**Cost.** Three calls per server instead of one. The metadata servers must reach each other when the command runs.

**A second fix.** If the operator omitted the address of every added server, a founder on a disk from before the growth recovered without them. No metadata server that is asked can know
them, so each storage server records the names (`storage/meta_names.go`), and returns them with its recovery number. The command refuses until a given server knows each.
`TestForceRejoinRefusesWithoutAddedServers` shows it. Waiting for the added servers to call was rejected, because they may be down.

**A third fix.** A storage server learned of a new name only within a minute. The addition now answers once a majority of them have recorded it, and the test no longer waits before the loss.
So `cluster join` of a metadata server fails while half of the storage servers are down, and can be repeated. Recording the name first was rejected: a failed addition would then block a later recovery.

**Tests.** `TestForceRejoinFindsAddedServers`, `TestForceRejoinCreatesNoCluster`.
