# Has another client changed this file?

## Problem

The mount serves untraced calls and mapped stores only while no other client has changed their file. A generation alone cannot tell: the mount's own
writes raise it too, concurrently, through a combiner, and sometimes without a reply.

## Options

| Option | Verdict |
| --- | --- |
| The client lists the generations in its replies | A lost reply names none, and a lookup can overtake a reply. Kept for feature level 2, where the first counts as foreign and the second waits. |
| A random ID per client in each commit (reasoned) | A combiner must forward it, which an older one does not. Two clones of a virtual machine share it for ever. |
| **The state names the session of its newest changes, and the generation before them** | Each combined operation already has its session, so only the leader sets a flag. The client joins the runs of its successive sessions. |

A conditional commit is `expected_generation` with `allow_own_changes`, so concurrent commits of one client do not conflict. At level 2 they do, and go through the queue.
Servers learn nothing new, but the session now stays in the file's record. Backups omit it.

## Wrong guesses

- Any recovery between the two generations counted as a change. The first commit after a recovery skips 2^32 generations, so a descriptor that was opened
  after it failed at its second write. A run now covers a recovery if it starts exactly at the surviving generation.
- A combined commit with one session counted as the combiner's own, even if that session was another client's. A test missed a foreign append in 1 of 4 runs.
- The replies seemed enough to join the runs of successive sessions. But a reply can be lost, and the record of a file is evicted after 16,384 others, so a lone mount took its
  own commits for foreign once its session had expired. The client now remembers its last 1,024 session IDs, and records such a run from any state that it sees.

Tests: `foreign_change_test.go`, `TestCombinedCommitIsOwnOnlyIfAllItsOperationsAre`, `TestLossOfOwnCommitIsAForeignChange`.
