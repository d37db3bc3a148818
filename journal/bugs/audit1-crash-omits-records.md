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

**The second attempt.** Each server sent its records at once, with one request per shard in flight, and no read waited for it. The case was the same, with 1.5 ms added to each server's messages:

| | Records after the crash | A file's first read | Requests to the volume's shard |
| --- | --- | --- | --- |
| As released | 38 of 40 | 14.7 ms | 10 |
| The second attempt | 40 of 40 | 14.7 ms | 83 |

The marked test passed, but only because that commit is faster than the rest of the read. A crash still omits the records in flight, and all of them while the shard is unreachable. And nearly every first read cost the name shard two commits,
which was not measured under load. So it was dropped.

Stating the gap in `audit files` needs a replicated record of each server's unclean start, and was not built.

A log on the server's own disk was not built. It either costs a sync before the answer, or misses the same records at a power loss, and it is lost with the machine.

**Test.** `TestFileAuditHasReadBeforeCrashOfServers` is expected to fail.
