# acl15: `trash restore --below` left out a tree whose directory was removed twice

**Found by** a model testing the released programs. It restored the newer, empty directory, and exited with 0 without a warning.

**Cause.** The entries of the older directory were excluded with it, and not counted.

**Fix.** They are restored into the newer directory, as they are into an existing one. If a file has had that name since, they count as skipped.

**Cost.** None.

**Test.** `TestTrashRestoresTreeWhoseDirectoryWasRemovedTwice`. The script failed before the fix; this test was not run without it.
