# ops1, meta8, lead1: one metadata server overwrites the others

**Found by** models testing operations (ops1), metadata servers (meta8) and others' leads (lead1).

**Symptom.** One of three servers started on its disk from before a restore, or from another cluster. It was elected and sent its state over
the other two: 0 of 20 files remained. An emptied server that listed 3 of 5 founders acknowledged writes with one peer.

**Cause.** Neither a directory nor a Raft message said which cluster, server or founders it belonged to.

**Fix.** `consensus/identity.go`. A checksummed file binds the directory before its first Raft record, and every Raft and survey message carries
the cluster ID and a digest of the settings. The ID is the placement map's, so an older release's directory finds it in its database or, after a
crash, in its log. `rpc/cluster_id.go` announces the ID on each connection too. A server that is configured as a cluster of one needs no peer,
and would otherwise tell storage servers that nothing is referenced.

| Option for a directory without an ID | Result |
| --- | --- |
| Take the first ID seen | The foreign disk wins whenever it answers first. |
| Elect first, and commit the ID | Logs exist before the ID does. A peer that has applied it and one that has not look like strangers. |
| Use the first founder's nonce | A bound first founder cannot be told from a foreign one. |
| Bind before Raft: by a listed nonce, or a quorum | Chosen. |

The search found one gap in the first version: a server that lists 3 of 5 founders can ask only two peers, so it waited for a quorum of
three and was never told why. The quorum is now capped by the peers that it knows.

**Cost.** 20 bytes in each Raft batch and one frame per connection. A start waits up to 1 s if peers are silent. A client that outlives a
restore is refused until it restarts. An emptied server binds only once a majority of the cluster group answer, which its rejoin needed anyway.

**Limits.** A server of an older release checks nothing. A foreign directory is byte for byte unchanged only if it has an identity file and
its peers answer at the start; otherwise its database and log are opened, and no entry is added. A server that is configured as a cluster of one stops
once two of the others have called it. A client that finds at most half of its configured servers in the cluster asks the others, and refuses to connect if one has another ID
(`TestDialRefusesServerConfiguredAsClusterOfOne`). If none answers within 2 s, that server cannot be told from a cluster that was rebuilt on it, so the client refuses both until `meta_addresses` lists only that server. A cluster ID in `client.toml` was rejected:
every device's configuration would stop working after a rebuild from backups.

**Tests.** `TestNoSingleServerDamagesTheOthers` (`-identity-seeds`), `TestNewClusterDoesNotAdoptOldDisk`, `TestDisksOfOlderReleaseGetTheirClusterID`,
`TestServerRefusesCallerOfOtherCluster`, `TestPeerOfOlderReleaseIsRefusedAtFeatureLevel2`, and a step of `deploy/check_upgrade.sh`. The script of lead1 fails when it kills the
refused server, which has exited; a copy that allows for this passes.
