# audit1 (open): a server's crash omits its latest records from the file audit

**Found by** the model that designed [the file audit](../file-audit.md).

**Symptom.** A device reads a file, the servers crash, and `audit files` has no record of it.

**Cause.** A server answers first, and sends the record to the volume's shard up to 0.25 s later.

**The attempt.** Each server sent its records at once, and admitted a request only when its device had none pending. On the simulated network, with a round trip of 3 ms and no disk latency, one client read 40 small files, and then all servers crashed:

| | Records after the crash | A file's first read |
| --- | --- | --- |
| As released | 31 of 40 | 9 ms |
| The attempt | 40 of 40 | 21 ms |

The lookup and the get each waited for a commit. It was reverted, for that and for two costs that were not measured. Every first access of a file in an hour, writes included, would load the volume's one name shard without the batching of 0.25 s.
And files in healthy shards would be unreadable while that shard has no quorum or a full disk.

A log on the server's own disk was not built. It either costs a sync before the answer, or misses the same records at a power loss, and it is lost with the machine.

**Test.** `TestFileAuditHasReadBeforeCrashOfServers` is expected to fail.
