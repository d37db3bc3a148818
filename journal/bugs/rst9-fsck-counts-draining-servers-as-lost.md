# rst9: `fsck` names intact files while draining servers are down

**Found by** a model testing the tools of operators.

**Symptom.** Three running servers were drained, and killed before the move ended. `fsck` exited with 7 and named 174 of 200 files, which were intact after the restart.

**Cause.** It took every silent server for lost that was draining or evicted. Neither says that its disk is gone. The eviction was the rest of ops3.

**Fix.** A server counts as lost only if it is both, which the drain of a server that is down brings about at once. For any other silent server that may have the last copy, `fsck` exits with 5 and names it.

**The second fix (rst9-evicted).** A server that was drained while it ran, and is then down beyond the eviction delay, is both too. So from feature level 4 on, the placement map has a flag that only the drain of a server that is down sets.
The server's return or `drain --cancel` clears it. A server that was drained before that level must be drained again.

**Cost.** Evicted servers that are lost must be drained before `fsck` names files.

**Test.** `TestSilentServersCountAsLostOnlyAfterDrain`.
