# term4: a shard did not move to a server that its leader could not reach

**Found by** a model testing the fix of [order1](order1-two-broken-links.md).

**Symptom.** With the link between two other metadata servers cut, `drain` had not returned after 60 s. Clients were not affected, and `status` named the link.

**Cause.** Only a shard's leader copies it to a new server, and it waited for that server without a limit. The planner keeps the target, because the cluster group's leader reaches it.

**Fix.** A new replica joins as a restarted one does, so the transfer of [term5](term5-restart-behind-broken-link.md) covers it, with the same cost and limits.

**Test.** `TestShardMovesToServerThatItsLeaderCannotReach` failed before. On real processes, `drain` now returns within 8 s.
