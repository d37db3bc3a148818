// Package session is the base of the client: its connections, its session, the keys of its open volumes, and
// operations that apply at most once. The packages content, namespace, lock and member are built on it.
//
//   - A [Client] opens a session on demand, renews it, and replaces it once it has expired (session.go). It
//     also runs the background tasks of the other packages, and stops them in Close.
//   - An [Operation] holds one of the session's slots (slot_pool.go). A shard records the last outcome of each
//     slot, so it recognizes a request that is sent again.
//   - A [Volume] holds the keys of a verified keyring (keyring.go), and a [File] those derived for one inode.
//   - A [Retrier] decides after which errors a call starts another attempt.
//   - A [Guard] keeps an operation from starting if it depends on a lock of an expired session.
//
// # Invariants
//
//   - Every request of an operation carries the same ID, so the operation applies at most once.
//   - An operation that ends with an error other than OutcomeUnknown has not applied and never will.
//   - A slot is reused only after its operation has an outcome or its session has ended.
//   - The key epoch of a Volume never decreases.
package session
