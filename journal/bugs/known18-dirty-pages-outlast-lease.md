# known18-dirty: over 1,024 dirty pages outlasted the lease of a stopped mount

**Found by** a model that read the watchdog.

**Symptom.** While the mount was stopped, a mapping with 1,500 dirty pages still had cached pages two minutes after another client had truncated the file.

**Cause.** The invalidation of each dirty page blocks one thread of the watchdog until the mount continues, and it has 1,024.

**Fix.** Once all of them are blocked, the watchdog sends `SIGCONT` to the mount, which evicts the pages itself. Evicting clean pages first would leave the other dirty ones readable, and an abort of the
connection would end the mount (both reasoned). A mount that is frozen or held by a debugger does not continue, and the pages are readable for as long as its eviction takes.

**Cost.** Such a mount does not stay stopped.

**Test.** `TestWatchdogEvictsPages/StoppedMountWithManyDirtyPages`.
