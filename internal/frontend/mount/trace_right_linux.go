package mount

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
)

// CheckTraceRight fails if a mount by this process may not trace ordinary programs. They could then share no file with
// another client (untraced_linux.go).
func CheckTraceRight(options Options) error { return caller.CheckTraceRight(options.AllowOther) }

// checkAnonymousCaller refuses a request of a thread outside the mount's PID namespace.
func (f *fileSystem) checkAnonymousCaller(header *fuse.InHeader) error {
	if header.Pid != 0 {
		return nil
	}
	f.anonymousWarning.Do(func() {
		f.logger.Warn("callers outside the mount's PID namespace cannot be traced, and get EPERM for files")
	})
	return errnoError(syscall.EPERM)
}
