# pub2, lead10, lead4: a wrong clock deletes data; lead5: schedules are not audited

**Found by** a model reading public bug reports of other systems (pub2) and a model following the others' leads.

**Symptom.** One leader's clock jump purged a deleted volume at once (pub2), pushed a daily schedule's snapshots out within a minute (lead10), and freed
a sleeping mount's removed open file (lead4). Scheduled creations and expiries left no audit entry (lead5).

**Cause.** Each period was a deadline in Unix time, set by one leader's clock and compared with another's. Schedules expired by count alone.

**Fix.** The cluster group replicates its service time, which every command carries from feature level 2 on. The purge and the retention of holds count it.
A snapshot beyond the keep count expires only after `keep - 1` intervals of it. Schedules write audit entries.

| Rejected | Why |
| --- | --- |
| The median of the servers' clocks | One bad time source moves all of them, and two live servers have no median. |
| Service time in the leader's memory | Seven days may never fit in one term. |
| Limiting the creations of a schedule | After a jump it would skip a snapshot that is due. An extra one is the safer error. |

**Cost.** One Raft entry per 10 s in an idle cluster. Outages lengthen all three periods. An upgraded leader purges nothing until every metadata server is upgraded,
and earlier deletions then get 7 new days. Two audit entries per scheduled snapshot, which are never trimmed.

**Tests.** `internal/server/meta/wrong_clock_test.go`, `TestRetentionCountsServiceTime`. `TestDeletedVolumeIsClosedAndLaterPurged` reached its purge by moving the
wall clocks, which is this bug. It now waits for a shorter period, and checks one second before its end instead of one minute.
