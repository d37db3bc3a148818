# known22: a stored entry hid `.snapshots`

**Found by** the project, which had documented it as a limit.

**Symptom.** Any writer could store `.snapshots/monday/contract`, and mounts and WebDAV served it in place of the snapshot.

**Cause.** Both front ends preferred a stored entry.

**Fix.** The name never leads to a stored entry there, even without snapshots. Servers cannot read names, so that is the guard. Clients also refuse to create
the name, so that no data is hidden by accident; a restore may, so that a tree with such an entry can be restored.

**Cost.** An existing entry of that name must be renamed to be seen in a mount.

**Test.** `TestSnapshotsDirectory`, of the mount and of WebDAV.
