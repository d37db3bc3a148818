# Recovery after a suspension

A mount that slept for longer than its session lost all locks and holds. SQLite in WAL mode then died of `SIGBUS` with no other client
in the cluster, because the read behind a page fault failed on the lost lock. An open file that had been replaced gave `ESTALE`.

## Locks

A lock may be recovered only if nobody else has held it. It can guard other files, so unchanged contents prove nothing. Only the last
option was built.

| Option | Why not |
| --- | --- |
| Acquire it again if it is free | Another client may have locked, written and unlocked. |
| Keep expired records in the table until a conflict | The server cannot see conflicts, and clients of the first release would wait for such records forever. |
| Compare the shard's lock version, or one per hash bucket | Locks on other files would prevent nearly every recovery after a night. |
| **A tombstone for each dropped record, which any acquisition on the file deletes** | Chosen. It costs an acquisition one more read of the store. |

A recovery deletes only its own tombstone, so two suspended holders of a shared lock both recover. It waits until the old record has been
dropped, because until then some shard may accept a delayed write of the old session. A shard keeps its last 65,536 tombstones.

One hole was found by reasoning. If the reply to a downgrade is lost with the session, the client knows more locks than its record had,
and another client may have taken those before the tombstone existed. So a recovery also checks the current table for conflicts.

## Open files

Nothing tells a suspended client from a crashed one, so this is a trade between space and availability. A longer grace period would delay
every deletion. Instead a session can ask that its holds outlast it, by 24 hours: a night, but no weekend. The deadline is stored, so a
change of leader does not restart it. The next session and a clean unmount end the retention at once.

Both are on for mounts alone. A command that is killed would otherwise keep its unfinished upload for a day.
