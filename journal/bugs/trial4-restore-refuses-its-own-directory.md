# trial4: `snapshot restore` refused a directory that it had created

**Found by** a model testing recent fixes. A restore to `/new/.` failed with "exists" and left `/new`. So did one to `/new/x/..` or `/new/../new`.

**Cause.** Creating the parents of such a path creates the target, which the guard of [api4](api4-restore-replaces-without-confirmation.md) took for another client's.

**Fix.** A restore first applies each `.` and `..` that follows a missing name, and creates only the parents of the result. `path.Clean` would be wrong after a symbolic link.
Directories that the given path only passes through were created after the copy, until [retry3](retry3-restore-fails-after-its-copy.md). So the refusal of an existing target, or of a file at `NAME/`, no longer leaves parents.

**Cost.** One resolution per `.` or `..` in the target, and one more if a parent is missing.

**Test.** `TestUnconfirmedRestoreCreatesTargetWithDotNames`, which failed before.
