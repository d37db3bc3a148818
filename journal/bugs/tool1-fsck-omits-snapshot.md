# tool1: `fsck` found lost blocks, and named no owner

**Found by** a model testing the operator's tools.

**Symptom.** After the loss of three storage servers, `fsck` exited with 7 and named nothing, so the documented recovery never ended in a healthy cluster.

**Cause.** A snapshot that is taken within 10 s of a removal keeps the removed inode. `fsck` took its link count of 0 for "not damaged". The twin is a deleted volume that is not yet purged.

**Fix.** `fsck` names both. It marks a snapshot whose lost blocks all belong to files without a name, because an operator may prefer to copy its intact files out before deleting it.

**Test.** `TestFsckNamesEachOwnerOfLostBlocks` failed before. The reproduction script passes.
