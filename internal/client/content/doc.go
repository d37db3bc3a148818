// Package content reads and mutates the bytes of files, by file ID. A [Store] does so for one volume, and an
// [Engine] holds the caches of a client. Both are safe for concurrent use.
//
// # A mutation
//
// WriteAt, Append, Truncate, ZeroRange and Commit share one path. transaction.go has it in order:
//
//  1. Load a base: the file's length and the blocks that the mutation covers in part (base.go).
//  2. Apply the mutation to the base in memory, which gives a draft (draft.go).
//  3. Seal the draft's blocks under fresh write IDs and put them on a storage quorum (upload.go). A
//     distant client or a combiner sends a few blocks with the commit instead (relay.go).
//  4. Commit the new extents, naming the base's versions as the read set (commit.go).
//
// If the commit conflicts, the client submits the mutation to a queue on the shard's leader (queue.go).
// An append without a cached base starts there. One client holds the file's lease (lease.go) and runs
// the same four steps for batch after batch (combiner.go) of the mutations that the others have sealed
// for it (queued_operation.go).
//
// # Terms
//
// Every commit raises a file's generation. Its plaintext generation is that of the last commit that did more
// than reseal or merge blocks; it is what the SDK reports as Generation. A window is an aligned range of
// format.FragmentBlocks blocks. A client is distant if it uses the relay (Config.DistantRoundTrip).
//
// # The other files
//
//   - Reads: read.go resolves a block map (block_map.go) and fetches its blocks (fetch.go, cache.go).
//     pin.go does so at a pinned generation.
//   - Cached maps (map_cache.go) let a write skip its lookup (prediction*.go), and a read fetch beside
//     its lookup (speculative_read.go).
//   - Merging the extents of small writes: defragment*.go.
//   - Resealing blocks under the newest keys: rekey.go. It shares reseal.go with defragmentation.
//
// # Invariants
//
//   - A base may be stale or mix generations. Only the commit check validates it, so cached data
//     reaches an application only after a linearizable lookup has named its write ID.
//   - Every attempt of a mutation carries the same operation ID, so it applies at most once.
//   - A mutation that returns an error other than OutcomeUnknown has not applied and never will.
//   - Plaintext past a file's length is zeros, so extending a file rewrites no old block.
//   - Requests depend on the block indices that a call touches, never on offsets within blocks.
//   - Each draft of an append reveals whether it adds a block, so their number is bounded (disclosure.go).
package content
