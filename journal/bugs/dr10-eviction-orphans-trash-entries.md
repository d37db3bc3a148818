# dr10: an eviction for space erased the directory of a file that it had to keep

**Found by** a model testing the released programs. The file then had no path, so `--below` and `versions` missed it.

**Cause.** The eviction took every record that no snapshot had, also those that free nothing.

**Fix.** It takes only regular files.

**Cost.** None.

**Test.** `TestEvictionForSpaceKeepsDirectories`. The script failed before the fix; this test was not run without it.
