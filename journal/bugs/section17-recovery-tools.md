# Five small faults of the tools for recovery

**Found by** models that read the code while testing backups and operations. Each reproduced, and each test failed before its fix.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A schedule stopped at 1,024 snapshots while `status` was healthy | The refusal was only logged | The leader remembers the volumes whose job was refused, and `status` checks those again. Counting every scheduled volume's snapshots per `status` would read millions of keys. A new leader learns of a volume at its next attempt, within a minute. | `TestScheduleAtSnapshotLimitIsUnhealthy` |
| Three killed `get -r` runs left 12 hidden plaintext files | Downloads had temporary names | `O_TMPFILE`; the same runs leave none. Deleting old temporary files in a rerun was rejected, because one can belong to a running `get` or be a copy of a stored file. | `TestIncompleteDownloadHasNoName` |
| `add-operator` and `recover` listed removed servers and no added one | They copied the first server's `meta_servers` | They ask the cluster. After 3 s without an answer they list every server of the directory, and warn. | `grow.txtar` |
| A byte order mark in `authority.pem` made `cluster join` say "another cluster" | It compared text | It compares the certificates | `TestJoin` |
| `snapshot restore`, `backup extract` and `Put` of exactly 1 EiB failed | They pad to the end of the edge block, which lies past the limit | The padding ends at the limit. The block count already reveals that one length. | `TestLargestFileIsRestoredAndUploaded` |

**What remains.** Outside Linux, and on file systems without `O_TMPFILE`, a download still needs a temporary name. Linux cannot link over an existing file, so a complete
replacement has that name between two system calls.
