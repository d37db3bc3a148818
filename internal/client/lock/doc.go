// Package lock implements the advisory locks of fcntl(2) and flock(2) between clients. A [Manager] locks the
// files of one volume, and a [Table] has all the locks of a client. Both are safe for concurrent use.
//
// Byte ranges would reveal lengths, so servers never see them. A file's shard stores one sealed record per
// session (set.go). A client checks the others' records for conflicts, and replaces its own by
// compare-and-swap (lock.go). Under contention it stores first and checks afterwards (tentative.go), and
// sends the calls of several owners together (batch.go).
//
// # Invariants
//
//   - A client's updates of one file run one at a time, and to their end even if the caller times out. So the
//     client always knows which locks it holds (table.go).
//   - A mutation that depends on a lock applies only while that lock is held: it runs under the lock's session,
//     and a release waits until no abandoned mutation can apply.
//   - The locks of an expired session pass to the next one only if no other client has locked the file
//     meanwhile, or they are reacquirable (recovery.go). Otherwise, calls that depend on them fail with LockLost.
package lock
