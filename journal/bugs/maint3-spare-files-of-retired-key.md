# maint3: spare files under a retired key were never deleted

**Found by** a model testing the operator's tools. Each new key epoch left 4 to 32 blocks of a mount in the quota until its session ended.

**Cause.** Three paths dropped contents without deleting them: the next creation skipped such spares, a creation that met the new key abandoned its own contents, and the deletion itself was refused by the check of the key.

**Fix.** The first two delete the contents at their expiry, and a deletion skips the check. Deleting at once gave them inodes that the following rekey resealed, which `TestNewFileIsNotUnderRetiredKey` showed.

**Test.** `TestSpareFilesOfRetiredKeyAreDeleted` failed with 13 blocks, and then with 8 and 4 until all three paths were fixed.
