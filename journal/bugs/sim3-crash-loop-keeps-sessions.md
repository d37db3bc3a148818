# sim3: a crashed client keeps its locks while a metadata server keeps failing

**Found by** a model running the simulation with lasting faults (seed 76 of its first version).

**Symptom.** The preferred leader of the cluster group stopped every few seconds on a failed sync, and was restarted. The lock of a crashed client
had not passed on after 30 s. The other two servers were healthy.

**Cause.** A leader ends no session in its first 5 s, and passes on only silences of 5 s or more. The preferred server took the group back 3 s after
each restart, so no term lasted that long.

**Fix.** A server waits 5 s longer before it takes the cluster group from another. Each term that ends in a takeover then lasts at least 6 s.

**Rejected.** Passing on shorter silences costs log entries for every live session. A shorter first period would end the sessions of live clients
that have not found the new leader yet.

**Cost.** The cluster group returns to its preferred leader after 8 s instead of 3 s.

**Test.** `TestCrashLoopKeepsNoLockOfCrashedClient`. It failed for uptimes of 4 and 6 s, and sometimes 10 s.
