# rst9: `fsck` names intact files while draining servers are down

**Found by** a model testing the tools of operators.

**Symptom.** Three running servers were drained, and killed before the move ended. `fsck` exited with 7 and named 174 of 200 files, which were intact after the restart.

**Cause.** It took every silent server for lost that was draining or evicted. Neither says that its disk is gone. The eviction was the rest of ops3.

**Fix.** A server counts as lost only if it is both, which the drain of a server that is down brings about at once. For any other silent server that may have the last copy, `fsck` exits with 5 and names it.

**What remains (rst9-evicted).** A server that was drained while it ran, and is then down beyond the eviction delay, is both too. Telling the two apart needs a flag in the placement map that only the operator's drain sets.

**Cost.** Evicted servers that are lost must be drained before `fsck` names files.

**Test.** `TestSilentServersCountAsLostOnlyAfterDrain`, with a marker for the remainder.
