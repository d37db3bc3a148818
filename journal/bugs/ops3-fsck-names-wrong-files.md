# ops3, bak7, ops8, adm1, adm2, adm3: `fsck` names the wrong files

**Found by** models testing operations (ops3, ops8), backups (bak7) and the operator's tools (adm1 to adm3). An operator replaces what `fsck` names, so each can destroy good data.

| ID | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| ops3 | Only 1,000 damaged files were named | The names came from the capped list of runs | The report keeps every lost run by file |
| bak7 | An intact file was named for its snapshot's blocks | Files were matched by ID alone | A file is named if its map has the lost write ID; snapshots are checked and named the same way |
| adm3 | After a rename, the new file at the old path was named | Paths were joined from old listings | Each path is resolved at the end, and the traversal repeats if a link is missing |
| adm1 | An outage of 6 s counted as loss, also in the checkpoint | A silent server counted as one without a copy | The block waits for the timeout, and the check then fails with exit 5 and stays resumable |
| ops8 | Deleting a volume during the check gave exit 7 or 4 | Failed reads were not checked against the volume's existence | They are |
| adm2 | JSON changed names that are not UTF-8 | They were strings | `damaged_files_base64` |

ops8 came back once, through the new check for lost snapshots, whose refusal by a deleted volume ended the run with exit 4.

Reading the lost blocks would also decide bak7, but takes a timeout per file while servers are gone.

**Cost.** Memory and the checkpoint grow with the damage. If most storage servers are lost, none is evicted, so they must be drained before `fsck` names files.

An evicted server counted as lost until [rst9](rst9-fsck-counts-draining-servers-as-lost.md).

**Tests.** `cmd/blindfs/testdata/fsck_damage.txtar`, `cmd/blindfs/fsck_damage_test.go`, `TestOutageIsNotReportedAsLoss`.
