# term4: a shard does not move to a server that its leader cannot reach

**Found by** a model testing the fix of [order1](bug-order1-two-broken-links.md).

**Symptom.** With the link between two other metadata servers cut, `drain` had not returned after 60 s. Clients were not affected, and `status` named the link.

**Cause.** Only a shard's leader copies it to a new server, and it waits for that server without a limit (`consensus/configuration.go`). The planner keeps the target, because the cluster group's leader reaches it.

**Not fixed**, and not attempted. The leader could hand over to a voter that reaches the target, or the planner could choose another target.

**Test.** `TestShardMovesToServerThatItsLeaderCannotReach` is expected to fail.
