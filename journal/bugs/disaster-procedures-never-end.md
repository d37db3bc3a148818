# Three procedures of "Disaster recovery" did not end as written

**Found by** a model testing the recovery fixes (`drain`), and a model that followed each row on a damaged cluster of local processes.

| Row | Symptom and cause | Fix |
| --- | --- | --- |
| Several failure domains | `drain` of a dead server never returned, because a move does not end while a server that is down may have a block's only copy. Evicted servers were left undrained, and keep the cluster unhealthy. | `status` names such groups, and `drain` exits with 7 once only they remain. The procedure drains all lost servers with `--no-wait`. |
| A metadata majority | `status --wait` came before `fsck`, but a file whose overwrite was lost keeps the cluster unhealthy until it is replaced. | The procedure waits only until missing fragments are the last problem. |
| Everything | `backup restore` directly after `cluster resize --shards` was refused, because the shards were not open yet. | The procedure waits between the two. |

**Rejected.** Ending such a move would make a drained server that does return erase the only copies.

**Cost.** None. `backup extract` still waits for the timeout on each file whose blocks only the lost servers had, when it compares that file with the backup's.

**Test.** `TestDrainOfLostServersReportsBlocksWithoutCopy`, in which either a server returns or the file is removed.
