// Package winfs gives volumes the file semantics of Windows ([MS-FSA]), on top of package vfs. Its errors are
// ntstatus.Status values, or have an errcode.Code.
//
//   - Names: share.go selects the volume or snapshot, path.go resolves a path, escape.go maps the characters that
//     Windows lacks, and fold.go ignores case.
//   - open.go creates a Handle. The handles of one stream of one file share a node (node.go), which has their share
//     modes (claims.go), byte-range locks (range_lock.go, range_access.go) and pending deletion (delete.go).
//   - A Handle reads and writes (handle.go, stream.go), has attributes (info.go), is renamed (rename.go,
//     ancestor.go), and lists and watches a directory (directory.go, watch.go).
//
// # Invariants
//
//   - A node decides conflicts between its own handles, and holds the union of their claims and byte ranges as cluster
//     locks, which decide conflicts with other clients. The claims on a directory stay within the client, but a handle
//     below it prevents its rename on every client.
//   - A mutation through a handle applies only while those locks are held. Once one is lost, every handle of the node
//     fails with FileInvalid.
//   - A rename or deletion changes an entry only while it names the handle's file.
package winfs
