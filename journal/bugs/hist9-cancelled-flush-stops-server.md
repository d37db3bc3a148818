# hist9: a shard move during a flush ends the server

**Found by** a model checking recorded histories.

**Symptom.** A metadata server exited with "compaction cancelled by a concurrent operation" while it installed or deleted a replica.

**Cause.** An excision cancels an overlapping flush. Pebble reports that as a background error and repeats the flush, but every background error was fatal. So was a failed `statfs`.

**Fix.** The listener ignores that error, and Pebble sees a failed `statfs` as unsupported, so it keeps its last result.

**Test.** `TestOnlyLastingBackgroundErrorsAreFatal`. It passes the cancellation to the listener directly; only the reproduction script produces the race itself.
