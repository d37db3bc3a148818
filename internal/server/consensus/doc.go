// Package consensus replicates state machines over the metadata servers, with one etcd Raft group
// per state machine. The groups of a server share one log on disk, one key-value database and one
// connection to each peer.
//
// Topology. Group 0 stores which servers hold each group (membership.go), and every server follows it,
// with or without a vote. Servers create and delete their replicas to match (replica.go), and each
// group's leader changes its voters (configuration.go).
//
// Concurrency. No goroutine owns a group. Whichever goroutine has an event (a proposal, a read, a
// message, a tick or a finished sync) locks the group, steps Raft and handles its output. Nothing
// waits for the disk, the network or the state machine under that lock. Each group has one
// goroutine that applies committed entries and installs snapshots. A leader sends at once only to as many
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
// the rule, and model/rejoin.pml checks it. recovery.go continues a group that has lost a majority of its voters.
//
// Safety depends on no clock: a read is confirmed by a quorum after it arrives.
package consensus
