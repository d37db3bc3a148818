// Package vfs is the one file-system API of the client. The SDK and the other front ends translate their requests
// into its calls, and hold no file-system rule. One [Client] opens any number of volumes, and each has three views:
//
//   - [Volume] takes paths. path.go resolves them, put*.go and replace.go replace files atomically, precondition.go
//     makes a change conditional, and directory.go removes trees.
//   - [Inodes] takes file IDs and (directory, name) pairs. inodes.go has what a new inode inherits.
//   - [File] is an open handle, from either of those. It holds its inode, and each of its mutations carries its write
//     history and clears the set-ID bits (namespace.SetIDGuard).
//
// Package blindfs documents the full contract of each method that it exports under the same name. It converts its
// types to Client, Volume, File and Snapshot, and would inherit their exported and promoted members, so those have
// no exported field, and no embedded field with exported methods.
package vfs
