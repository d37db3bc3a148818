# retry3: a restore failed after it had copied everything

**Found by** a model testing recent fixes. It is a regression of the fix of [trial4](trial4-restore-refuses-its-own-directory.md).

**Symptom.** A restore of a file to `/a/../a`, or of a tree with a file `brief` to `/b/brief/..`, made the whole copy and exited with 1. One to `/c/missing/..` left `/c` with the current modification time.

**Cause.** After the copy, the restore created the directories that the given path only passes through. They collided with restored names, or changed a directory whose time was already set.

**Fix.** It no longer creates them. Creating them first would bring trial4 back.

**Cost.** After a restore to `/g/../h` without `/g`, the copy is at `/h`, and the given path does not resolve.

**Test.** `TestUnconfirmedRestoreCreatesTargetWithDotNames`, which failed before. It now reads each copy by its direct path, and checks its time.
