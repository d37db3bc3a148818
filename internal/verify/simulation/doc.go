// Package simulation tests the whole system by simulation: the real servers and clients run on a virtual
// clock, network and disks. It holds only tests.
//
// TestSeeds derives a cluster, a workload and a fault schedule from each seed, and then heals the
// cluster. The other tests script one failure at every step of the protocol.
//
//	go test ./internal/verify/simulation                                            # the quick set
//	go test ./internal/verify/simulation -run Seeds -first-seed 100 -seeds 5000 -timeout 0
//	go test ./internal/verify/simulation -run Seeds -first-seed 123 -seeds 1 -count 20 -server-logs
//
// A seed fixes the configuration, the faults and each client's random choices. It does not fix the
// order of runnable goroutines, Raft's election jitter or the random IDs, so a replay may need -count.
//
// # What each run checks
//
// I1 to I9 are the invariants in docs/architecture.md.
//
//   - Linearizability, durability and I2: the recorded calls, with a final read of every file, fit the
//     model of a byte array. A call with an unknown outcome may apply once or never.
//   - I1: all puts of one block under one write ID carry the same ciphertext.
//   - I3: every state has length/BlockSize+1 blocks, and the model reads zeros after an extension.
//   - I4: sealed lengths have one size, and queued operations differ by whole blocks only.
//   - I5: the checks hold across clock jumps, pauses and expired leases and sessions.
//   - I6: no two sealed blocks share a nonce.
//   - I7: a commit enters the Raft log only after puts to two servers, a read reports missing data only
//     while a replica is unreachable, and fsck finds three copies of every block.
//   - I8: a term has one leader, an index and term name one entry, and the replicas end up equal.
//   - I9, in part: all stored data is freed once the files are deleted, and no goroutine outlives its
//     server or client. The workload is too small to fill a queue.
//   - In TestSnapshotSeeds: each snapshot fits the histories as reads during its creation, and has a prefix
//     of one client's changes to all shards.
//   - In TestLeaseSeeds: the same with read leases, and no read of a name, attribute or byte is older than an earlier call.
//   - In TestSeedsWithShardMoves: all of these while metadata servers are added and drained and shards move and are
//     added. No server keeps data of a shard that has left it.
//   - In TestSeedsWithAddedShards: the same for files in added shards, including shards that open during the faults.
//   - In TestSeedsWithLastingFaults, whose faults last 35 s or more but leave quorums: no call fails or takes over 15 s, a lock
//     that Close releases has one holder, conditional and plain calls on paths are linearizable, a crashed client's lock
//     passes on within 30 s, an unlinked file stays readable while it is open, and an emptied volume has no usage before the
//     faults end. Its payloads include zeros and repeated bytes.
//   - Progress: after healing, status becomes healthy and every client can write.
package simulation
