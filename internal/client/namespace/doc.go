// Package namespace implements the directory tree of a volume: names, inodes and their attributes.
//
//   - Entries: read.go resolves and lists them, and create.go and link.go change them. Servers find an entry by
//     a keyed hash of its name (name_hash.go). condition.go makes a change depend on other entries.
//   - Attributes are sealed, so a change is a read followed by a compare-and-swap (attributes*.go).
//   - A [Handle] keeps an unlinked inode from being reclaimed (handle.go).
//   - trash.go lists, restores and purges the entries that the shard keeps after their removal.
//   - rekey.go visits every inode to reseal what is under a retired key epoch.
//
// # Invariants
//
//   - Every change is one operation in the volume's shard, and applies at most once (entry.go).
//   - A sealed name binds its parent and its child, and sealed attributes bind their inode and version. Both
//     are authenticated before they reach a caller.
//   - The contents of a regular file are committed before an inode refers to them.
//   - A cached hint may be stale. A server checks every use of one.
package namespace
