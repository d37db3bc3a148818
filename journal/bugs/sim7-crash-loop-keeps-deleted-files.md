# sim7: deleted files keep their space while a metadata server keeps failing

**Found by** a model running the simulation with lasting faults (seed 62), with the check that was added for [order2](order2-broken-link-keeps-deleted-files.md).

**Symptom.** A server stopped every few seconds on a failed sync, and was restarted. Emptied volumes still had their usage after 35 s. It is freed once a term lasts.

**Cause**, from the code. The 10 s of grace before an unlinked file is reclaimed start again in each term (`namespace/cleaner.go`). The preferred leader takes its shard back 3 s after each restart,
so no term lasts that long. [sim3](sim3-crash-loop-keeps-sessions.md) is the same for sessions.

**Fix** (`namespace/cleaner.go`). A shard's leader that finds unlinked files at the start of its term ignores requests for a takeover until their grace period has ended once.
It still hands over for a slow disk, a stale cluster group or a move. Only the choice of the leader changes, and there is no new message or record.

**Rejected, reasoned only.** Adding up the time of several terms would shorten the period in which a client can record that it has the file open, exactly when its calls are delayed, and so
risks data for space. Refusing every takeover for 15 s would also delay shards without deletions, and be too short when deliveries to a shard without a quorum prolong the passes.

**Cost.** After an election, a shard with recent deletions returns to its preferred leader about 11 s later. A takeover and then a crash can still restart a file's grace period twice.

**Tests.** `TestCrashLoopKeepsNoDeletedFile` failed in all three cases before. `TestPreferredLeaderTakesOverDuringDeletions` shows that the refusal ends. The simulation no longer excuses
a server that keeps failing. It allows 50 s then instead of 35 s, for three grace periods. On real processes with a kill every 8 s, the usage was 0 after 16 s; before, it was unchanged after 49 s.

A model reading that change found that the faults last 35 to 70 s, so the check could pass after their end, and that its deletions had gained the 50 s too.
The faults now last until the check has ended, and the deletions have 35 s again.
