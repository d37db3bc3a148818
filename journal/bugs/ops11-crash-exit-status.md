# ops11: a crash is not restarted

**Found by** a model testing operations and upgrades.

**Symptom and cause.** The Go runtime exits with 2 after a panic or a fatal error. That is also the status of an invalid configuration, which the units do not restart.

**Fix.** Every command ends a crash with `SIGABRT`. That would write a core dump with a client's keys, so the core limit is 1 byte unless `GOTRACEBACK=crash` is set.
It was 0 at first. A review pointed out that Linux ignores that for a piped `core_pattern`; 1 is the value that it honours there. That case is untested.

**Test.** `cmd/blindfs/testdata/crash.txtar`.
