# A leader that repeated one snapshot forever

## Problem

Seed 301964 of the simulation failed in 5 of 547 runs: one Raft group committed nothing for the 30 s after all faults had ended. Each failed run
logged over 350 errors such as "snapshot index 32 is not above applied index 32".

The leader had missed a follower's acknowledgement, and had compacted the entries that it took to be missing, so it sent a snapshot. Raft answers an obsolete
snapshot with its commit index. But our transfers bypass Raft, and the receiver only returned an error, after which the leader sent the snapshot again.
The next commit ends this loop, because it raises the snapshot's index. Here the third server was a learner that waited for its [barrier](raft-rejoin.md), so
no entry could commit without the follower. A stopped third server has the same effect.

The first guesses were wrong. The status suggested a failed election or rejoin, but the group had a leader. We also suspected the removal of resends
and the fix for [hidden lag](hidden-lag.md), but the first release has the same refusal.

## Options

| Option | Result |
| --- | --- |
| The leader reports a refused transfer as finished | Reasoned: a chunk that is out of sequence has the same error code, so it needs a new code or field. |
| Install the obsolete snapshot | Reasoned: it transfers the whole state for nothing, and can lower the applied index. |
| **The follower acknowledges its commit index when it refuses a snapshot of its own term** | 0 of 553 runs of the seed failed, with at most 4 refusals in a run. The message and the rejoin rule are unchanged. |

`TestGroupCommitsAfterSnapshotAcknowledgementIsLost` failed in 20 of 20 runs without the fix, and in 0 of 100 with it. It drops the reply to the
last chunk too, because a leader that gets this reply continues with an append, which the follower acknowledges.
