# con1: an SMB overwrite emptied a file that a conditional rename had moved away

**Found by** a model testing the front ends.

**Cause.** It is [trace3](trace3-truncate-beside-conditional-change.md) in a newer front end: the truncate waited for the freeze, and did not check its path again. 46 of 113 moves lost their file.

**Fix.** The truncate has a name resolver, and the open starts again if the name has changed.

**Test.** `TestOverwriteSparesFileThatConditionalRenameHasMoved`.
