# stor8: a server in a crash loop was never evicted or repaired

**Found by** a model testing the storage servers. With one flipped bit in its index, a server exited 28 times in 60 s, and its groups kept two copies.

**Cause.** Each start sent a heartbeat, which restarted the eviction delay. Nothing discarded a corrupt index, although the log can rebuild it.

**Fix.** Corruption that Pebble reports leaves a marker, and the next start replays the whole log into an empty index. A replayed duplicate no longer replaces a good
copy unless it passes its checksum, since the log also holds duplicates that were erased. For other causes of a loop: after three runs of under 10 s each, which
together outlast the eviction delay, the leader ignores the server's heartbeats until it has run for 10 s.

**Cost.** The rebuild reads every record header before the server starts, and asks the shards about every fragment. A server that leaves a loop counts as down for 10 s more.

**Tests.** `TestCorruptIndexIsRebuiltFromLog`, `TestReplayKeepsGoodCopyBeforeBadDuplicate`, `TestServerInCrashLoopIsEvicted`.
