# stor9: a rebuild of the index erased the last copy of a moved block

**Found by** a model that read the fix of [stor1](stor1-read-error-erased-blocks.md).

**Symptom.** All three copies of a block were unreadable, and one of their servers was drained. Its copy became readable again, and its index was rebuilt. The server erased the copy, and `cat` exited with 7 for good.

**Cause.** Only the block's damage flag kept `dropGroups` from erasing it. The flag is in the index, and a rebuild sets it only for blocks that fail at that moment.

**Fix.** Before a server tells a peer of damage, it creates an empty file for the group on each drive. When such a group has moved away, each of its blocks is erased only once the group's servers have answered `OfferBlocks`.

**Rejected, reasoned only.** Offering every moved group would read all moved data three more times. Asking the new servers whether they lack blocks would make every erasure depend on them.

**Cost.** A directory sync per report of damage, and a listing of each drive's directory every 2 s. A marked group is erased more slowly, and not while one of its servers is down.

**Test.** `TestIndexRebuildKeepsLastCopyOfMovedGroup` failed before, and so did the same steps on real processes.
