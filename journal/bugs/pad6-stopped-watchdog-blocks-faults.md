# pad6: a stopped watchdog blocked page faults

**Found by** a model testing the [watchdog](known18-stale-mappings.md). It is a regression of that fix.

**Symptom and cause.** After `SIGSTOP` of the watchdog alone, its pipe filled with about 2,040 reports, and each further page fault waited for room.

**Fix.** A report that is blocked for 200 ms sends `SIGCONT` to the watchdog. Dropping the report would leave pages that the watchdog does not know.

**Test.** `TestWatchdogEvictsPages/StoppedWatchdog` blocked at page 2,043 before. The reproduction script passes.
