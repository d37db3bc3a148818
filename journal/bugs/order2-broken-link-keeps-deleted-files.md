# order2: one broken link keeps deleted files' blocks and quota

**Found by** a model checking recorded histories.

**Symptom.** With the link between two shard leaders cut, emptied volumes kept their usage and blocks for as long as the fault lasted, and `put` failed with `ENOSPC`.

**Cause.** A tree's shard delivers tombstones to the leader of each file's shard. The third server redirected to that leader, and refused to forward, as it did every
request of a metadata server. The same held for snapshot steps, quota shares and queries, contrary to the entry on [sim1](sim1-congested-link-hides-leader.md).

**Fix** (`rpc/forward.go`). Every request that a metadata server routes to a group takes the [clients' detour](../forwarding.md).

- The target accepts only methods that are declared with `AllowMetaForwarding`, which no Raft message is, and only from a proxy that is a current member. A removed server
  could otherwise call under a member's name. The handler sees the original caller.
- The second hop is a new method. A released target answers the old one with `PermissionDenied`, which would end the call; an unknown method is transient. So no feature level is needed.
- A proxy without a cluster ID forwards nothing for a server that has one, because the target could not compare them.
- A server is never its own proxy. That copy would take the broken link, and a call has one forwarded copy at a time.
- A client does not bypass a link that is moving its own blocks. Between metadata servers those bytes are log entries, and the rule made each delivery wait up to 7 s
  behind a congested link. It no longer applies to them.

**Cost.** During the fault, each delivery of 32 tombstones takes a redirect and a hop, and 0.3 to 1 s more if it first tries the faulty link or its own server. So a large deletion is slow.
Requests for one named server, such as those of `status` and the refresh of access rights, still take no detour.
Only the proxy sees the caller's certificate. So one that a failed `revoke-server` has missed forwards for the revoked metadata server until it learns of the revocation, as it already did for a storage server.

**Tests.** `TestDeletionBypassesFaultyLinkBetweenShardLeaders` failed in 5 of its 6 cases before. `TestForwardedCallOfMetadataServerGainsNoRights` has the refusals. The simulation with lasting faults
now requires that emptied volumes are freed during the faults, which also showed [sim7](sim7-crash-loop-keeps-deleted-files.md). On real processes the usage was 0 after 11 and 13 s.
