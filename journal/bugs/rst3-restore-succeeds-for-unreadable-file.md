# rst3: `snapshot restore` of a damaged file exits with 0, and the file stays unreadable

**Found by** a model testing the tools of operators.

**Symptom.** The operator restored a file that `fsck` had named, and was told that it had worked.

**Cause.** The file was unchanged since the snapshot, so both had the lost block. Equal generations counted as equal contents without a read.

**Fix.** The restore reads such a file once. A probe of one block per extent would miss a block that is corrupt in all copies, and the count of missing fragments in `status` is late and needs an administrator.

**Cost.** A restore in place downloads the unchanged files of its tree, as `backup extract` does. It read only their metadata before. `snapshot diff` still does.

**Test.** `TestRestoreReportsLostBlocksAndRestoresTheRest`.
