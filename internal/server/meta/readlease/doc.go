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
//
// # Timing and special cases
//
// The leases are replicated, and the state machine refuses every change of a leased object, whoever proposed it.
// The holder may use them for 1.71 s from sending a renewal that a quorum confirms. If it does not answer a recall,
// the leader revokes the lease 1.9 s after that renewal, and the next renewal reports it. A new leader counts from
// its election, and delays only changes of leased objects.
//
//   - The holder's own change: It names its leases, and keeps them. If it does not learn the outcome, it drops
//     them.
//   - A new inode: Its creation grants the lease, if the holder has another in that shard.
//   - No use for 5 s: The holder suspends its leases and sends nothing more. The shard records that, so no leader
//     waits for it. One round trip restores the others, for 10 minutes.
//   - A read of the cached edge block: It waits for a requested or suspended lease, because the number of lookups
//     would reveal the length.
//   - A contended object: For a minute after a recall of a lease that was not suspended, it is leased only after 3 s
//     without a change.
//   - Pages in the kernel's cache: The mount pins the lease before it reads them. A pinned lease is granted at any
//     version and on a contended object, though not while a change waits for a recall, and it is never suspended.
//     Renewals can delay its recall for 5 s, until the pages are evicted.
//   - A new key epoch, or a deleted volume: The leader suspends the volume's leases before it proposes the fence. A
//     renewal then passes the access check again.
package readlease
