# user10 and user11: a mount exits with 0 after a loss

**Found by** a model testing the clients and connectors.

| | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| user10 | `SIGTERM` discarded the stores in a shared mapping. | The mount detached without making the kernel write back its pages. | [Leases on pages](known18-stale-mappings.md) evict them at the end. Nobody read the result of those commits, so `commitFinalStores` now does. |
| user11 | A background commit of an open file failed, another writer opened the file, and the unmount reported nothing. | The new writer's buffer replaced the failed one in the only table. | `openBuffers` keeps each buffer until its files are closed. |
| user11 | Without the second writer, the mount printed only `interrupted` and exited with 130. | Every error after a signal counted as its effect. | A failed shutdown prints each file's ID and cause, and exits with 1. |

A model that reviewed the fix found that the eviction had 5 s, although the docs give the commit a minute. It now shares that minute (`TestFinalEvictionHasTheTimeoutOfTheCommit`).

**Limit.** A store after the eviction faults, and so gets `SIGBUS`.

**Tests.** `TestEndOfMount` and `TestSyncAllReportsLossUntilItsFilesAreClosed`.
