package mount

import (
	"context"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The kernel sends O_TRUNC after OPEN, as the same SETATTR as truncate(2). Write-back must buffer the first and commit
// the second. With default_permissions, truncate(2) begins with a GETATTR by its thread, which removes that thread's
// entry of node.newHandles. Without it, only a trace tells them apart (journal/bugs/file2-reader-commits-o-trunc.md).

// hasTraceCapability reports whether this process has CAP_SYS_PTRACE.
var hasTraceCapability = sync.OnceValue(func() bool {
	var sets [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
	return err == nil && sets[0].Effective&(1<<unix.CAP_SYS_PTRACE) != 0
})

// recordOpen precedes the reply to OPEN. Threads outside the mount's PID namespace share the ID 0, and so one entry.
func (f *fileSystem) recordOpen(file *node, in *fuse.OpenIn, opened *openHandle) {
	if isOpenForWriting(in.Flags) {
		file.newHandles.Store(in.Pid, opened)
	} else {
		file.newHandles.Delete(in.Pid) // An earlier handle must not buffer the O_TRUNC of this call.
	}
}

// takeOpenedHandle returns the handle whose O_TRUNC a truncate without a handle may be, or nil.
func (n *node) takeOpenedHandle(in *fuse.SetAttrIn) *openHandle {
	opened, ok := n.newHandles.LoadAndDelete(in.Pid)
	if !ok || in.Size != 0 {
		return nil
	}
	return opened.(*openHandle)
}

// canBufferOpenTruncate reports whether the mount has write-back, and the truncate of takeOpenedHandle is certainly an O_TRUNC.
func (f *fileSystem) canBufferOpenTruncate(ctx context.Context, threadID uint32) bool {
	return f.options.WriteBack && threadID != 0 && (needsPermissionChecks(f.options) || isOpening(ctx, threadID))
}
