# api5: `put` and restores needed one block more than the file has

**Found by** a model testing the commands. A volume that was exactly full could not get its file back from a snapshot.

**Cause.** Both write the whole edge block, so that servers cannot tell whether it is empty. They first extended the file to the end of that block, and a file of that size has one more block.

**Fix.** `content.NewFinalWrite` writes the edge block and sets the size in one commit, as `WriteFile` already did.

**Cost.** The last chunk of an upload, of under 4 MiB, now starts after the others have finished. One commit is saved. Neither was measured.

**Tests.** `TestPutAndRestoreFillAQuota` failed first. `TestCopiesHideLengthWithinEdgeBlock` compares the final commits of several lengths.
The first version sent an empty write for a file of 1 EiB, which `TestLargestFileIsRestoredAndUploaded` caught.
