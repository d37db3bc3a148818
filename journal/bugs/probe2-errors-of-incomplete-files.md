# probe2, continued: the mount gave no `EIO` for some incomplete files

**Found by** a model, as leads after [probe2](probe2-restore-of-incomplete-file.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| `stat` under `.snapshots` succeeded with a size of 1. | The kernel cached the placeholder size of the lookup, and `GETATTR` repeated it. | Those attributes expire at once, and `GETATTR` fails. |
| A read, write or truncate of a file with only its name left gave `ESTALE`. | Its shard has no record of it, and so reports it as deleted. | After that error, the mount gives `EIO` if the inode still has a name and its contents are lost. |

The lookup still succeeds, because `unlink` and `rename` need it. GNU `mv` calls `stat` on its target and stops at the error, so it needs an `rm` first.

**Cost.** One more request before an `ESTALE` for a deleted file.

**Test.** `TestIncompleteFilesGiveIOErrors`, whose four cases failed before.
