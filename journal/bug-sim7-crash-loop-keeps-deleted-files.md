# sim7: deleted files keep their space while a metadata server keeps failing

**Found by** a model running the simulation with lasting faults (seed 62), with the check that was added for [order2](bug-order2-broken-link-keeps-deleted-files.md).

**Symptom.** A server stopped every few seconds on a failed sync, and was restarted. Emptied volumes still had their usage after 35 s. It is freed once a term lasts.

**Cause**, from the code. The 10 s of grace before an unlinked file is reclaimed start again in each term (`namespace/cleaner.go`). The preferred leader takes its shard back 3 s after each restart,
so no term lasts that long. [sim3](bug-sim3-crash-loop-keeps-sessions.md) is the same for sessions.

**Not fixed.** Neither option was built. Adding up the time of several terms would shorten the period in which a client can record that it has the file open, exactly when its calls are delayed, and so
risks data for space. A leader that refuses repeated takeovers for 15 s would be safe.

**Test.** `TestCrashLoopKeepsNoDeletedFile` is expected to fail. The simulation's check reports this bug instead of failing if its faults keep restarting or pausing a metadata server.
