package mount

import (
	"context"
	"errors"

	"golang.org/x/sys/unix"
)

// commitFinalStores follows the end of f.lifetime, which evicts every page. The Close of f.volume reports a failed commit.
func (f *fileSystem) commitFinalStores(ctx context.Context) error {
	defer f.stores.endLifetime()
	var err error
	if f.hasMappableFiles() {
		err = f.waitForEviction(ctx)
	} else { // No page can be dirty.
		evictionContext, cancel := context.WithTimeout(ctx, unmountTimeout)
		defer cancel()
		_ = f.waitForEviction(evictionContext)
	}
	return errors.Join(err, f.stores.waitForAll(ctx))
}

// mayDropFlushResult reports whether a thread may be closing a descriptor implicitly, as in an exit, execve or dup2.
func mayDropFlushResult(threadID uint32) bool {
	const compatClose = 6 // This is close on i386 and 32-bit ARM. No native call with that number closes a descriptor.
	call, isTraced := readSystemCall(threadID)
	return !isTraced || call.number != unix.SYS_CLOSE && call.number != compatClose && call.number != unix.SYS_IO_URING_ENTER
}

// hasMappableFiles reports whether a handle has O_RDWR.
func (f *fileSystem) hasMappableFiles() bool {
	for _, value := range f.handles.handles.Range {
		if value.(*openHandle).isReadWrite {
			return true
		}
	}
	return false
}
