// Package mirror keeps a standby cluster up to date with a primary, and promotes it. It needs no key, and stores nothing
// itself: both clusters record the progress, so any part can crash.
//
// # Catalog
//
// The cluster group's tables of volumes, keyrings, people and snapshots are copied as a log, so the standby has the tables of
// one instant. They are never older than a checkpoint, whose blocks they must be able to decrypt. Where the log is lacking,
// the standby stages a scan until it is whole. It destroys a snapshot or hold only on a logged deletion of that ID, and
// keeps any other that the primary lacks as a local one.
//
// # Rounds
//
// A round takes a volume from its checkpoint to a later snapshot of the primary, which is hidden unless a member made it.
// The standby records the round, imports the changed keys into its live volume, and then cuts a snapshot under the same ID:
// the next checkpoint. An import states a result and not a change, so a round can be repeated. Shards index the hidden
// snapshots whose volumes have changed, so an idle volume costs nothing. A round is incremental only from a checkpoint that
// both clusters have. After a divergence every shard must prove that, or else the round compares all keys.
//
// # Promotion
//
// A promotion ends the mirror's session in every shard. It then rolls each unfinished round back, which is a round whose
// source is the standby's own checkpoint. It starts a site epoch, from whose range generations and snapshot IDs continue.
// A cluster that learns of a higher epoch than its own is fenced. A switch first compares both clusters.
//
// # Failback
//
// Both clusters retain the checkpoint of the promotion. The former primary keeps its later changes in a local snapshot, and
// its first round covers the keys that either cluster has changed. If either lacks that checkpoint, the former primary
// keeps one of its own, with the volume's keyring, so that it can be promoted until that round ends.
//
// # Write IDs
//
// Storage servers delete a block some time after its last reference, so it must not be put again before that. A round
// that may repeat a write ID therefore maps the blocks that a snapshot retains without a put, and waits for the
// deletion of the others.
package mirror
