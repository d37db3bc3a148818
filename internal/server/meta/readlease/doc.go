// Package readlease grants and recalls the read leases of a shard. wire/read_lease.proto has the protocol,
// model/read_lease.pml checks it, and journal/read-leases.md has the reasons.
//
// Who holds which lease is replicated (table.go), and the state machine refuses every command that would
// change a leased object (Check). So it does not matter which client, task or deposed leader proposed it.
// Until when a holder may use its leases is known only to the leader (Keeper), which recalls the leases of
// a refused command and proposes it again.
//
// Invariants:
//   - A lease ends only by its holder's release, or by a revocation.
//   - A leader revokes a lease only after every renewal that did not deliver the recall, or delayed it, has run out, those of
//     earlier terms included, or while the holder's record is suspended.
//   - A record is suspended, by its holder or by a leader that has waited for it, only while no renewal is usable.
//   - Every later renewal delivers the recall, from the leader's memory or the holder's record, or has a new incarnation.
package readlease
