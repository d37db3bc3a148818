# seed1367: an applied `add-meta` reported an unknown outcome

**Found by** seed 1367 of `TestSeedsWithShardMoves`. A drain of the new server came between two copies of the request, and the second copy was refused with "already exists".

**Cause.** `UpdateTopology` validated a change before anything looked for the record of its mutation ID. The same held for drains, moves, resizes and removals.

**Failed attempt.** ac7e55d let the test accept that answer, because it is true. That changed a fault test instead of the system, and had no effect: an unknown outcome does not wrap its cause. It is undone.

**Fix.** A refused change succeeds if its mutation ID is recorded. It costs one read per refusal.

**Test.** `TestCopyOfAppliedTopologyChangeSucceeds` failed before. The seed passed 12 of 12 runs. It was not shown on real processes.
