// Package content keeps the contents of a shard's files: their states, block maps and pins, and the
// change feed that tells storage servers what the maps reference. It is a set of deterministic
// functions over kv. Reads are methods of Shard, and mutations are methods of Batch.
//
// # Maps
//
// A file's map is split into pages of pageBlocks blocks. A page is an ascending array of extents,
// each with the generation that wrote it. A large truncation leaves the pages alone: it is a range tombstone in the
// file's record, which Sweep later applies in bounded steps. An extent that is overwritten or truncated
// while a pin covers it moves to a retained record, until no pin covers it. The pages that large extents
// fill share one record for each stripe, and a page gets its own when it is changed. A commit over very many extents moves
// those of each page to one retained record, which Sweep later splits (deferred.go).
//
// # Invariants
//
//   - A block version is referenced exactly while it is in a page, under a tombstone or not, or in a retained
//     record. ListGroup, ResolveFragments and GetReferencedBlocks all report this set.
//   - The feed reports a block version as ADDED when it enters the set, and as SUPERSEDED or TRUNCATED
//     when it leaves. It is in the set once, because a commit may not name a referenced version (reuse.go).
//     The exception is the rollback of a standby (import.go).
//   - A mutation that fails or conflicts changes no file and records no outcome.
//
// # Keys
//
// Integers are big-endian, and "file" is a FileKey. Pages are ordered by placement group first, so
// that ListGroup is one scan and needs no index.
//
//	0x10 file                          wire.FileRecord
//	0x11 group file block/256          the record of the stripe that starts at block (7 bytes)
//	0x11 group file block              the page that starts at block
//	0x11 group file block died offset  a retained extent of that page, removed by generation died
//	0x12 file died block               the same extent and its wire.Change_Kind, in release order; one more byte if 0x3d counts it
//	0x13 file                          the pinned generations, ascending, one for each pin, trash version and version of package snapshot
//	0x14 session file sequence         a pin's wire.FileState
//	0x15 session file                  a creation that no directory is known to link
//	0x16 file                          wire.SweepRecord
//	0x17 sequence                      a record of the change feed
//	0x18                               the feed's bounds and the number of referenced blocks
//	0x19                               the placement map's epoch and each group's
//	0x1a volume                        VolumeFence
//	0x1b shard                         the last tombstone applied from that shard's namespace
//	0x1c cursor                        a position in the access log
//	0x1d                               present once commits write stripe records
//	0x1e file block                    two bytes of the write ID of each retained extent of that page
//	0x1f file write_id block died      a retained extent again, so that a commit finds it by its write ID
//	0x30 volume                        the sum of the files' block counts and of the reservations
//	0x32 session volume                the blocks that the session has reserved of the quota, and the sequence of that operation
//	0x3d volume                        the number of blocks that are retained for snapshots
package content
