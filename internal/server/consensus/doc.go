// Package consensus replicates state machines over the metadata servers, with one etcd Raft group
// per state machine. The groups of a server share one log on disk, one key-value database and one
// connection to each peer.
//
// Topology. Group 0 stores which servers hold each group (membership.go), and every server follows it,
// with or without a vote. Servers create and delete their replicas to match (replica.go), and each
// group's leader changes its voters (configuration.go).
//
// Concurrency. Whichever goroutine has an event locks the group, steps Raft and queues its output. Nothing waits for
// the disk, the network or the state machine under that lock. The node's executor receives the messages, ticks, and
// runs the rounds that propose and send for all groups (round.go). It also applies small batches from memory. Each group
// has a goroutine for the other entries and for snapshots (apply.go). A leader sends at once only to as many
// followers as make a quorum, and to the others in batches (deferral.go).
//
// Durability. An entry enters the in-memory log at once and is sent while it is being synced. Votes
// and acknowledgements, the leader's own included, wait for every earlier write of their group. A
// committed entry may be applied before it is durable locally. The log on disk is truncated only
// after the database has persisted the removed entries. An I/O error stops the node.
//
// Catch-up. A peer that lacks entries gets them from memory, else from the archive on disk (retention.go),
// else in a snapshot (catch_up.go).
//
// Prerequisites. A server stores no entry of another group before the entries of group 0 on which it depends
// (prerequisite.go).
//
// Identity. A directory is bound to one server of one cluster, and servers of different clusters exchange no Raft
// message (identity.go).
//
// Rejoin. A server cannot tell a current disk from an old one, so after every start it neither votes
// nor acknowledges until it has learned from its peers what it may have forgotten. rejoin.go states
// the rule, and model/rejoin.pml checks it. continuity.go lets a majority prove that its disks are current.
// unknown_peers.go finds members that an old disk lacks. recovery.go continues a group that has lost a majority of its voters.
//
// Safety depends on no clock: a read is confirmed by a quorum after it arrives.
//
// # Leadership
//
// One function decides when a leader hands its group over (handover.go): for a stalled disk, a stale replica of
// group 0, a starved process, a partition from the clients, a move, a server of a better rank, or one with fewer shards,
// which orders the offers of all leaders (shard_offer.go).
// The followers of a lost leader campaign in the order of their loads (succession.go). A quorum whose
// leader answers late replaces it (slow_leader.go). A candidate waits up to 10 s for the votes of servers that
// report them as pending (slow_vote.go). A group's timeouts grow with the round trip to its nearest quorum, and those
// of rejoins and of queries between shards with that to the farthest metadata server (round_trip.go). Package
// meta/routing tunnels the calls around a broken or slow link, so this one need not know of links.
//
// # Recoveries
//
// A recovery continues a Raft group that has lost half of its voters or more, after cluster force-rejoin
// (recovery.go). Each rejoining holder copies the longest log of any server, with or without a vote. The group then
// skips to a new range of terms, whose upper 32 bits are the recovery number. The command reserves it on a majority
// of the storage servers, because the surviving logs may predate the last recovery
// (server/meta/recovery_number.go).
//
// The longest log may be that of a former holder. The holders then append a configuration with their own names
// before they vote. A recovery of the cluster group also forks the topology (lineage.go): its version continues
// from the number times 2^40, and every running server records that before a holder votes. So no server adopts a
// lost topology, and one that returns with it stops.
package consensus
