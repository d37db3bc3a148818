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
//
// # Rare races
//
// These are the cases that docs/posix.md only summarizes.
//
//   - A mount that loses contact retains, for 24 hours, the files that it closed in its last 0.5 s, and those that a
//     walk was about to open: up to 64 of a listed directory per open.
//   - The mount misses a flock of a directory if the descriptor has listed the directory or is not among the 16 newest,
//     or if the opener has closed it, has 128 lower descriptors or cannot be inspected.
//   - If another client extends a file during a chmod, chown, utimes or truncate that takes over 1 s, and the mount has
//     the file open with O_RDWR, the added pages give SIGBUS in any mapping, and EIO in sendfile, until that call returns.
//   - A store of zero into the last page can be refused if it overlaps a change of the size, because the kernel writes
//     zeros there too.
//   - A truncate, a hole punch, or a chmod, chown or utimes that changes the kernel's size zeroes cached bytes in place. If another
//     client has written there during that call, a load can briefly return those zeros, and a store into that page is refused. A fault
//     there gives SIGBUS if the call's thread gets no CPU for seconds.
//   - After stores are discarded, mlock does not return and no store is committed until the descriptors and mappings
//     that had O_RDWR are closed.
//   - A concurrent chmod can undo the update of the kernel's size by a stat.
//   - The loser of two equal RENAME_NOREPLACE calls gets ENOENT or EEXIST.
//   - An open with O_CREAT gets ESTALE if it twice loses a race to a symbolic link. So does an untraced rename whose
//     source another client twice moves to its target.
//   - A write that starts within another thread's last untraced write, and ends after it, waits for that call and up to
//     125 ms longer. If it ends within it, later writes wait for that call. An untraced call that is overtaken returns a
//     short count when it reaches the other write's bytes, and the descriptor's untraced writes then get ESTALE.
//   - FUSE sends a large untraced write with RWF_APPEND, or one whose buffers touch over 256 pages, like several small
//     calls. Its first request equals a whole call and must be committed, so beside another client's change it returns
//     the count of a contiguous prefix.
//   - An io_uring write with O_DIRECT at the kernel's size is appended if its thread sends it while it returns from a write
//     of the same size with RWF_APPEND to the same file. The offsets differ only after another client's change.
//   - During a truncate, sendfile by a process whose mappings the mount cannot read can return zeros past the new
//     length in the next page too, as on ext4.
//   - An untraced ftruncate to the kernel's outdated size, directly after fallocate or copy_file_range, gets ESTALE,
//     because the kernel sends the same request after a failed asynchronous write.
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
