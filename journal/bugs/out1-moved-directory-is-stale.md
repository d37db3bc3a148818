# `stat` of a moved directory gives `ESTALE` (out1)

**Found by** a model testing the mount.

**Symptom.** After another mount had moved a directory, `stat` of its new path failed 88 times in 100 while three threads created files in the old parent. Unrelated renames between directories also trigger it. The second release has it too.

**Cause.** `Lookup` returned the directory's existing node under the new parent. To move the dentry, the kernel only tries the old parent's lock and the rename lock, which other calls hold
for a whole commit. It then repeats the call once.

**Fix.** A walk that has reached the directory sends a request for it. If the thread looks the directory up again without one, it gets a new node, which has no dentry to move. So does every other
moved directory of that call. Always giving a new node was rejected: `getcwd` in a moved directory would then never show the new path.

**Cost.** Processes that were in the directory keep the old node if the new one is needed. So does an `O_PATH` open, which sends no request, if its thread looks the name up again.

**Tests.** `TestStatFindsDirectoryMovedOutOfBusyParent`, `TestRenameFindsMovedDirectory`.
