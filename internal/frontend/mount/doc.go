// Package mount serves a volume through FUSE on Linux. docs/mount.md and docs/posix.md describe it
// for users. A drive serves all volumes of a device, each with its own fileSystem (drive_linux.go).
//
// # Coherence
//
// The kernel caches no entry, attribute or data: timeouts are zero and files are opened for direct
// I/O. Each request is one linearizable call of package client, which a read lease may answer, so all mounts agree.
// Mappings need the page cache, which a lease keeps current (page_lease_linux.go). Options.WriteBack relaxes this. A LOOKUP
// may be answered from an earlier reply of the same system call: see entryCache.
// rename_linux.go and stale_name_linux.go keep the kernel from acting on names that are outdated.
//
// The kernel's idea of a file's size may be stale, so a write with O_APPEND ignores its offset and
// becomes an atomic append. kernelInode tracks that size, kernel_size_linux.go corrects it before each reply that
// depends on it, and write_rollback_linux.go ignores the kernel's own truncates to it. A request that the mount
// cannot trace works only until another client changes the file (untraced_linux.go).
//
// Only mappings may fill the page cache (splice_linux.go).
// The writeback of a mapped page commits only the bytes that have changed (mapped_write_linux.go), and a
// write that the kernel splits commits once (split_write_linux.go).
//
// # Interrupts
//
// A signal never fails a request. The Go runtime signals its own threads, and a program that retried
// an interrupted append could apply it twice. A request is abandoned only if its caller is being
// killed, and so cannot observe the result. The exception is the wait for a lock, which changes nothing.
package mount

import (
	"log/slog"
)

// Options configures Mount.
type Options struct {
	// VolumeName is the source that the mount table shows.
	VolumeName string
	// AllowOther lets other users access the mount, subject to file modes.
	AllowOther bool
	// Owner, unless nil, is shown as the owner of every inode, for machines whose UIDs differ.
	Owner *Owner
	// WriteBack buffers writes until fsync, close or unlock, which saves a round trip per write. It is
	// off because a crash loses the buffered writes and other mounts do not see them. It is meant for
	// distant clients and bulk copies (journal/mount-speed.md).
	WriteBack bool
	// Leases is LeasesAuto if empty.
	Leases LeaseMode
	// Debug logs every request, with file names and some data, to standard error.
	Debug bool
	// Logger receives the cause of each EIO.
	Logger *slog.Logger
}
