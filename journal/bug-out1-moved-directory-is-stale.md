# `stat` of a moved directory gives `ESTALE` (out1, open)

**Found by** a model testing the mount.

**Symptom.** After another mount had moved a directory, `stat` of its new path failed 88 times in 100 while three threads created files in the old parent. Unrelated renames between directories also trigger it. The second release has it too.

**Probable cause,** not traced. `Lookup` returns the directory's existing node under the new parent. To move the dentry, the kernel only tries the old parent's lock and the rename lock, which other calls hold for a whole commit.

**Fix.** None was tried. One option is a fresh node for a directory that the kernel has under another parent.

**Test.** `TestStatFindsDirectoryMovedOutOfBusyParent`, marked as a known bug.
