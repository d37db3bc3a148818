# con3: `mv` between volumes removed a source whose attributes had changed

**Found by** a model testing the released programs. A named stream that SMB wrote after the copy of its file was only in the trash of the source, and `mv` exited with 0.

**Cause.** The removal was conditional only on the generation of the contents.

**Fix.** It is also conditional on the change index of the inode. Removing a child or a hard link raises that too, so after a conflict `mv` compares the attributes with the copied ones, and tries again.

**Cost.** A refused removal and two reads for each directory and further hard link.

**Test.** `TestMoveKeepsSourcesWithChangedAttributes`, which failed before.
