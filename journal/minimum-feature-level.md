# Running peers need feature level 2

**Problem.** About 100 lines in 60 files chose between the behaviour of feature levels 0, 1 and 2. They included a second quota
algorithm (`meta/usage.go`), a second way to bind a directory to its cluster, and clients that silently dropped a protection, such as
the name check or the write history, when the cluster's level was low. Three known issues existed only in such mixed clusters.

**Decision.** `format.MinFeatureLevel` is 2. Proposers and clients use every feature up to it without a check. Decoders, migrations
and the application of old log commands stay, so `auditWriter.hasFeatureLevel2` does too.

| Older program | What refuses it |
| --- | --- |
| Metadata server | Its messages have no cluster ID. The others do not vote without its report, and log why. |
| Storage server | Its heartbeat is refused, which stops it. |
| Client | It announces no cluster ID, so `OpenSession`, `RenewSession` and `GetVolume` fail. Its cluster mutations have no mutation ID. |
| Whole cluster | A client fails in `Dial`, and a storage server installs no placement map. |

A cluster whose stored level is lower admits only rescue requests and runs no background task until every metadata server has reported
level 2 (`FeatureGate.CheckMinLevel`). Refusing old peers alone is not enough: a server of the third release still accepts them,
and would pass on the new commands. The keys of unconfirmed restores are retired before the level rises, so no write falls in between.

## Options for refusing old clients

| Option | Result |
| --- | --- |
| A level in the preamble or in `GetCluster` | The third release sends none either, so it would be refused too. |
| Refuse only mutations without an ID | Old mounts would keep writing without the later protections. |
| Require the announcement of the cluster ID | Chosen. The third release is the first that sends it, always before those three methods. |

A request that a metadata server forwards carries that server's announcement, and a process that already has a volume open can still
read. The refusal tells users to upgrade; it is not an access control.

## Wrong guesses

- The first version took a connection for FIFO. The simulated network reorders frames, so a current client was refused in
  `TestLookupSeesWholeReplacement`. A pool that has announced its ID now treats the refusal as transient.
- `backup.Restore` seemed to refresh the cluster only for its level. It also needs the added shards (`TestRestoreNeedsTheAddedShards`).
- The request fuzzers sent no mutation ID, so they would have kept passing without reaching any of 22 handlers. They now send one.

## Checked with the released programs

Clusters that 7213ce6 and 3236469 had written were stopped and started with the new binary. A file read back equal, `fsck` found nothing,
a client of 2009b4a wrote, and `ls`, `put` and `quota` of the old client failed with "upgrade this client". With one old metadata server left,
the cluster served nothing. `deploy/check_upgrade.sh` passes from 2009b4a.

| ID | Kind | Evidence | Test |
| --- | --- | --- | --- |
| core6 | 1 | A mutation without an ID is refused before its handler runs. | `TestClientBelowMinFeatureLevelIsRefused` |
| known41-upgrade | 1 | This release serves no commit below level 2. What the second release let exceed a quota is an upgrade step. | `TestClusterServesOnlyFromMinFeatureLevel` |
| lead2c | Unconfirmed volume: 1. Confirmed volume: an upgrade step | The old release has chosen the key, and only an administrator of the volume can rotate it. | `TestUpgradeRetiresKeyOfUnconfirmedRestore` |

Three branches went later. `replica.shouldForward` checked the level because its fault tests selected direct puts with it; their servers now
refuse receipt keys instead. `metaclient` reported an unknown outcome after a redirect, although 2009b4a already answers `Unavailable` once it has proposed.
A forwarded call turned `UnsupportedVersion` into `Unavailable`, although 2009b4a has every forwarding method; it now fails as a direct call does.
