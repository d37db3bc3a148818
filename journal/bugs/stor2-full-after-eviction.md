# stor2: an eviction left a nearly full cluster full for good

**Found by** a model testing the storage servers. At 82%, one of four servers was down past the eviction delay. After its return 109 of 128 groups were moving without
progress, and every write failed. A fifth server did not help.

**Cause.** Moves were planned without regard to space. They filled their targets with partial copies, a source frees nothing until its move ends, and nothing redirected a blocked move.

**Fix.** The planner takes the usage from the heartbeats. A move starts only onto a server that has room for a mean group, for its incomplete moves, and for 2% of its capacity.
A move that a full server blocks goes back to a previous server, or else to one with room. That also frees a cluster that is stuck already.

**Cost.** A cluster without the space for a repair keeps two copies of the remaining groups and stays writable. Such a drain waits.

**Limit.** Clients' writes can still fill several servers of a moving group. Deleting files or adding a server then ends the move.

**Tests.** `TestMovesNeverFillServers` and `TestBlockedMovesAreRedirected` run the planner on a model of disks. `TestNearlyFullClusterRecoversFromEviction` runs servers.
