# api6: `rm -r` emptied a moved directory 65 levels down

**Found by** a model testing the commands. It paused `rm -r /trash` deep in the tree and moved `/trash/keep` to `/saved`. All 2,829 files there were removed.

**Cause.** The fix of [cli2](cli2-removal-empties-moved-directory.md) sends the entries above a removal as conditions, and a request holds only the innermost 64.

**Fix.** A walk keeps its outermost entry and the innermost 63. The outermost has a `descendant`, for which the state machine follows the parents, as it does for a rename. Restores share the mechanism.
A lookup of the outer entries by the client would have left a window, and cost a round trip per level and removal.

**Cost.** Below 64 levels, one local read per further level and change. A removal over 16,384 levels deeper than that fails with "too large". The field needs feature level 2.

**Test.** `TestRemoveAllSparesMovedDirectoryFarAboveItsPosition`, which failed first.
