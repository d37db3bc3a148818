# ops9: storage servers erased groups on an older placement map

**Found by** a model testing operations and upgrades.

**Symptom.** Three storage servers were replaced while the surviving metadata server was down. After `force-rejoin`, 1 to 3 of 20 old files were readable.

**Cause.** The recovered map did not list the new servers for their groups, so they erased them.

**Fix.** A heartbeat lists the groups that the server stores. A recovery marks every server of the map, and a server that registers with groups is marked too. A marked server
gets no map until the leader has made it a previous server of those groups. The ordinary move then copies what is missing.

Rejected: refusing a lower epoch fails once the new map's epoch has caught up. Making every server a previous server of every group makes the map quadratic.

**Cost.** About two bytes per group in each heartbeat. Drains that the lost commits started must be repeated.

**Test.** `TestForceRejoin`, whose seeds replace all storage servers in half of the histories. Seed 3 lost blocks of an old snapshot before the heartbeat had the list.
