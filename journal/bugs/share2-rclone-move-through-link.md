# share2 and remote7: `rclone move` with a symbolic link deleted the destination

**Found by** two models testing WebDAV. share2 was a regression of the fix of [api2](api2-rclone-writes-through-link.md).

**Symptom and cause.** rclone deletes an existing destination before its `MOVE`. If the destination's path had a link, the `MOVE` was then refused (share2).
If the source was a relative link, the link itself moved and dangled (remote7).

**Fix.** rclone's `DELETE` through a link gets 403, after which it sends no `MOVE`. Its `MOVE` of a link to a file copies the contents and removes the link. That of a link to a directory,
which no `DELETE` precedes, gets 403.

**Rejected.** Refusing a `MOVE` whose source has a link comes after the `DELETE` too. Refusing the lookup of a link breaks `rclone cat`.

**Cost and limits.** rclone needs the resolved path to delete. With `--backup-dir`, a refused write through a link leaves the old file in the backup directory, as any failed upload does.
`rclone move real alias`, where `alias` is a link to `real`, deletes each file as already copied. It does so on a local disk too. That is open as dav6: only refusing every lookup through a link would prevent it.

**Tests.** `TestRcloneMoveThroughSymbolicLinkKeepsDestination` and `TestRcloneMovesContentsOfSymbolicLink` failed before. Both cases pass with real rclone.
