# peer2: a member at a reused address is never confirmed

**Found by** a model testing [peer1](peer1-old-disk-knows-no-peer.md)'s fix. If the added servers had their predecessors' addresses, a server that had been down meanwhile never rejoined.

**Cause.** It fetched the topology through its own pool, which expects the removed member's name at that address.

**Fix** (`meta/unknown_peers.go`). It uses a new pool, which expects the confirmed name. That costs one handshake.

**Test.** `TestServerFindsPeersAtReusedAddresses`. The finder's script passes on real processes.
