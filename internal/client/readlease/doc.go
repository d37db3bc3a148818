// Package readlease caches facts about inodes and file contents, and returns them only while a read lease
// proves that they are current. wire/read_lease.proto has the protocol, and model/read_lease.pml checks it.
//
// Only WaitForLease waits for a lease. A caller reads from the servers as usual, and passes the result and its version
// to Put. A lease on that version is requested in the background (shard.go), and later reads use View. The
// caller's own changes go through a Change, and so keep their leases. A change that bypasses it is recalled
// like another client's, which costs time but no correctness.
//
// The exception is a Pin (pin.go), for a cache outside this process that cannot check a lease at each use.
//
// Invariants:
//   - The facts of an object hold at its recorded version, and after any own change that is in progress.
//   - A lease is dropped before its release is sent, and before the renewal that recalls it takes effect.
//   - A lease is neither released, replaced nor suspended while it has a pin.
//   - A renewal counts from when it was sent, and is checked after the facts are read.
package readlease
