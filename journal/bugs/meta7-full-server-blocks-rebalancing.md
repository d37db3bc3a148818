# meta7: one nearly full metadata server stopped all rebalancing

**Found by** a model testing the metadata servers. With one of three below its space reserve, an added server took no shard.

**Cause.** The planner skipped every group that had a server which could not take a group, even as the source.

**Fix.** Only the target needs space. Among useful moves, those off a server that is low on space come first. It costs nothing.

**Test.** `TestAddedServerTakesGroupsFromServerThatIsLowOnSpace`.
