# cli4 = edge4: replacing a name by a link removed the old file first

**Found by** a model testing the commands: SIGINT during `put -r` left up to 24 of 1,000 names with neither file (cli4). A model following its leads made `get -r` lose a local file
because `link` failed across file systems (edge4).

**Cause.** A hard or symbolic link was created after a removal of the name. So was a file that replaced a symbolic link or special file.

**Fix.** In a volume, the new inode takes the name in one link with replacement. The SDK exports no such call, so package `sdkextension` gives it to the front ends; temporary names would
outlast a killed `put`. Locally, the link is made under a temporary name and renamed.

**Also.** `backup create` reserved its name with an empty file before the rename, which a crash left behind. It now uses `RENAME_NOREPLACE`, or where that is missing a lookup under its lock.
A hard link would not do: after a crash the next run would resume into the finished backup.

**Cost.** None; a merge saves a lookup per file.

**Tests.** `TestPutReplacesEachKindOfNameAtomically`, `TestGetKeepsOldFileIfLinkFails`, `TestRenameNoReplace`.
