# win7 and smb1: delete-on-close did nothing after another client's rename

**Found by** a model testing SMB. The handle's rename and deletion failed too. A model reading the code found that a rename back to the old name succeeded without effect,
that a cancellation missed a deletion which was pending under the old name, and that queries returned the old path.

**Cause.** A handle knew only the entry that it had opened, and a file's inode did not record its entries.

**Fix.** An inode records the directory of its last rename, and when it last lost a name in another way. A handle whose entry is gone lists that directory, if the inode has one name
and has lost none since the open (`client/winfs/follow.go`). It then moves its locks on directories to the new path.

**Rejected.**
- A search by the client alone. It lists the whole volume, and cannot tell a rename from a new hard link and a removal, after which delete-on-close must spare the link.
- Announcing renames through the lock table. Mounts, WebDAV and the SDK would not take part.

**Cost.** Feature level 4, and up to 30 bytes in a renamed or removed inode. A query of the normalized name takes a lookup, and `FileAllInformation` a concurrent one.
At first that looked the path up only after a change of the inode. A model testing the fix found that it so missed the rename of a directory.

**Consequence.** `chaos` recorded an open and a rename as one rename by name, so it rejected a history in which the handle had followed a mount's rename. It now records a lookup, and a rename or removal of that file.

**Second fix.** With several hard links, the inode did not say which one had moved. It now lists its last 16 renames and removals, each with digests of the entries' name hashes, in place of the two fields
(`server/meta/namespace/name_history.go`). A handle follows them from the entry that it last found. Consecutive renames of an only name count once, so such an inode grows by about 20 bytes more.
An identity in each entry was rejected: lookups, listings and read leases would carry it, and links from before the upgrade would have none. `TestDeleteOnCloseFollowsItsOwnHardLink` is new, and
`TestDeleteOnCloseFollowsRenameOfOneOfTwoHardLinks` is no longer expected to fail.

**Open, as smb1.**
- A handle that has missed over 16 such changes gets `STATUS_FILE_RENAMED`.
- An idle handle keeps its locks on the old directories. Polling would take a lookup per handle and period, and would still leave a window.

**Tests.** `internal/frontend/smb/foreign_rename_test.go`. Six of its tests failed before, and one is expected to fail. `TestStaleNameChangesNoOtherFile` now runs at feature level 3, where its refusal remains.
