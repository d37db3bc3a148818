// Package backup copies a volume's ciphertext to a stream, and from there into another cluster. That
// needs no key, and the stream reveals what the servers see and nothing more. An [Archive] decrypts one for a member.
//
// Seals bind the IDs of the volume, the file and the write, and explicit times bind generations, so a
// restore keeps all of them. Two rules follow:
//
//   - A cluster accepts a volume ID from one backup only, and never after it has held that volume.
//     Storage servers rely on a write ID never being referenced again once it was given up.
//   - A volume becomes visible only when all of it is restored, because a missing window would read as zeros.
//
// Every backup reads a snapshot, so it needs no memory of what it has copied. Its windows are in the order
// of file ID and block, which lets it resume, and lets Merge join two backups in one pass.
//
// # Stream
//
// The stream is the text "blindfs backup\n" and a sequence of wire.BackupRecord, the last of which is
// the trailer. A record is its size, its encoding and a checksum. Size and checksum are 32-bit
// big-endian integers. The checksum is the CRC-32C of the sizes and encodings of all records so far, so
// it also detects a record that is missing, repeated or out of order.
package backup
