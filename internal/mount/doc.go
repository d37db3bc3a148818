// Package mount serves a volume through FUSE on Linux. docs/mount.md describes it for users.
//
// # Coherence
//
// The kernel caches no entry, attribute or data: timeouts are zero and files are opened for direct
// I/O. Each request is one linearizable call of package client, so all mounts agree. The exception is
// mmap, which needs the page cache.
//
// The kernel's idea of a file's size may be stale, so a write with O_APPEND ignores its offset and
// becomes an atomic append.
//
// # Interrupts
//
// A signal never fails a request. The Go runtime signals its own threads, and a program that retried
// an interrupted append could apply it twice. A request is abandoned only if its caller is being
// killed, and so cannot observe the result.
package mount

import (
	"log/slog"

	"github.com/blindfs/blindfs/internal/metaclient"
)

// Options configures Mount.
type Options struct {
	// VolumeName is the source that the mount table shows.
	VolumeName string
	// Meta reports the capacity of the cluster for statfs.
	Meta *metaclient.Client
	// AllowOther lets other users access the mount, subject to file modes.
	AllowOther bool
	// Debug logs every request, with file names and some data, to standard error.
	Debug bool
	// Logger receives the cause of each EIO.
	Logger *slog.Logger
}
