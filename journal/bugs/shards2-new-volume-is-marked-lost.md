# shards2: a volume that was created just after `force-rejoin --lost-shards` was marked as lost

**Found by** a model testing the fix of [shards1](shards1-lost-shard-leaves-empty-volumes.md). No release has it.

**Cause.** The shard's report marks every volume that exists then, and follows the command's return by about 1 s.

**Fix.** A server that knows a shard as declared lost creates a volume in it only once the shard has answered that its loss is reported. That knowledge ends with the server's restart.

**Test.** `TestForceRejoinEmptiesOnlyShardThatIsDeclaredLost`.
