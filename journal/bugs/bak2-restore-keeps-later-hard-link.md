# bak2, bak4, bak5, ops2 = bak3: a restore misjudged its target

**Found by** a model testing snapshots and backups, and ops2 also by one testing operations.

| ID | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| bak2 | Two files that a deduplication tool had linked stayed one inode, with the mode of either. | Any target with equal contents was kept. | See below. |
| bak4 | `Diff` and `Restore` took different files of a volume and its restored copy for equal. | Equal IDs and generations were trusted across clusters. | They are trusted only within one volume of one client. |
| bak5 | Files below 1 MiB lost their holes. | They were written in one commit. | Only those without holes are. |
| ops2 = bak3 | `backup extract` failed on the damaged file that it should replace. | The comparison read the target. | A target that is missing, corrupt or unavailable differs. |

**bak2.** A target with equal contents is kept if it is the source's own inode or has one link. Another one with several links may be an earlier run's copy, which a rerun must not repeat, or
another file's. Comparing link counts or attributes cannot tell. So it is kept untouched until the end of the walk: if it then has more links than the restore gave it, a second pass replaces it.

**Also.** The walk descended by ID, and overwrote files of a directory that had been moved away, as in [cli2](cli2-removal-empties-moved-directory.md). Its changes now carry their ancestry, and
fail with `ErrModified`.

**Cost.** A `Diff` between two clients reads the files. A small sparse file takes three more commits. A target on servers that are down costs one timeout per file.

**Tests.** `TestRestoreSeparatesFilesThatWereLinkedLater`, `TestRestoredCopySharesNoHistory`, `TestRestoreKeepsHolesOfSmallFile`, `TestExtractReplacesDamagedFile`, `TestRestoreSparesDirectoryMovedOutOfTree`.

The reproduction script for bak4 writes to a restored volume, which now needs a new key first. A first copy that rotated one volume's key also passed on the old code, as a review
noticed. A copy that rotates both fails there and passes now.
