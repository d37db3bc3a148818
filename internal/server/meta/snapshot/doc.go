// Package snapshot keeps, in one shard, the values that keys had in the snapshots of their volume. It is a
// set of deterministic functions over kv. Packages content and namespace decide which keys have versions.
//
// # Creation
//
// The cluster group's leader freezes the volume in every shard, and then cuts it in every shard, which ends
// the freeze. A frozen volume refuses every change that a snapshot could show. A shard can end a freeze by
// itself, but then refuses the cut. So if all cuts succeed, there was an instant at which every shard had
// the state that it cut. model/snapshot.pml checks this.
//
// # Versions
//
// A cut copies nothing. The first change of a key after a cut stores the old value as a version under the
// newest snapshot's ID. A key's value in a snapshot is its first version under that ID or a higher one, or
// else its live value. Dropping a snapshot passes each of its versions to the preceding snapshot, unless
// that has its own. So the costs follow the changes, and not the size of the volume.
//
// # Keys
//
// Integers are big-endian. A versioned key is one byte, its volume and more. None may be a prefix of another.
//
//	0x38 volume         the IDs of the snapshots, ascending
//	0x39 key id         a version, which is empty if the key was absent
//	0x3a id key         an index of the versions
//	0x3b volume         the key at which a drop continues
//	0x3c volume         the ID for which the volume is frozen
//	0x3e id             the volume of a hidden snapshot that it may differ from
package snapshot
