# Moving a cluster to new addresses

## Problem

`replace-meta` and `add-meta` store an address in the topology, which overrides `server.toml` from then on. That is how peers ignore a replaced server that runs again. After a move
of the whole cluster, they therefore refused the replacement too, and only a leader could change the address, which needs those peers.

## Options

| Option | Result |
| --- | --- |
| Let the configuration win | Not built. A peer with a file from before the replacement would accept the replaced server. |
| An offline command that rewrites each data directory | Not built. The address is in the membership file, the database and possibly the log, and replicas must stay equal. |
| **`previous_address` in the configuration, which translates exactly that stored address** | Chosen. The leader then commits the new one, so the key can be removed. |

`replace-meta` refuses an address that the leader would translate. `TestClusterWithStoredAddressesMoves` moves a cluster with two stored addresses, and restarts it without the key.
