# watch1: a recursive SMB watch misses other clients' changes in subdirectories

**Found by** a model reading the manual, together with a write that did not set Archive. That one is fixed for files that lack the attribute at their open (`TestWriteSetsArchive`).

**Cause.** Others' changes are polled, and a directory's generation does not cover its descendants.

**Fix.** A recursive watch scans its subdirectories, at the rate at which a watch already listed its own directory, and compares a digest (`client/winfs/watch_subtree.go`). A scan costs 1 per entry and 20 per listed directory.
Above 10,000 the watch fails with `STATUS_NOT_SUPPORTED`, which MS-SMB2 3.3.5.19 prescribes for a store without notifications. So does a recursive watch of the list of volumes.

The first scan runs in the background, because it would otherwise hold the directory's gate for seconds. A change that precedes the listing of its directory is then part of the baseline.
So the watch also reports once if the scan finds a change time that is less than 5 s before its start.

**Rejected.**
- A scan without a limit: hours late in a large matter.
- A periodic `STATUS_NOTIFY_ENUM_DIR`: each client then scans the tree, whether or not it has changed.
- Refusing every recursive watch: it costs small trees their notifications too.
- A counter of changes per volume: a write in every commit, and a busy volume would still need the scan to tell whether the watched tree has changed.

**Cost.** A recursive watch lists up to 50 entries or 2.5 directories per second more. Its reports are up to 210 s late. A larger tree gets none, not even of the laptop's own changes.

**Tests.** `recursive_watch_test.go`. Each case failed before. They replace `TestRecursiveWatchReportsOtherLaptopsChange`.
