# cli2: `rm -r` emptied directories that had been moved out of its tree

**Found by** a model testing the commands. It suspended `rm -r /old`, moved 494 subdirectories to `/kept` and resumed it. All their files were removed, with exit code 0.

**Cause.** `RemoveAll` descended by the IDs of a listing of any age, and ignored the failed `rmdir` of a directory that had left.

**Fix.** Each removal carries the entries from the root of the tree down to it (`namespace.Ancestry`) as conditions, which the state machine checks. `RemoveAllIfSame`
also makes the removal of a single file conditional on its ID. A lookup before each descent would only have shortened the window.

**Cost.** One condition per level in each request. A request holds 64, which left [api6](api6-removal-deep-in-moved-directory.md); coreutils notices no move of a
directory that it has entered. With a metadata server of the first release, which ignores conditions, the client looks the entries up before each removal.

**Test.** `TestRemoveAllSparesDirectoryMovedOutOfTree`.
