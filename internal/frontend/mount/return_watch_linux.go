package mount

// FUSE does not mark the last request of a write, but the kernel reports one inotify event when the call returns. That
// removes a one-shot watch before the caller can start another call. io_submit reports none.

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sys/unix"
)

// getInotifyDescriptor returns the instance that has all watches of this process.
var getInotifyDescriptor = sync.OnceValues(func() (int, error) { return unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC) })

// returnWatch detects the return of a write call.
type returnWatch struct {
	watchID int
	// changeCount is node.changeCount after the call's last request, if no other request has changed the file.
	changeCount uint64
}

// addReturnWatch precedes the reply to a WRITE that began at changeCount. It returns nil if it fails.
func (f *fileSystem) addReturnWatch(ctx context.Context, file *node, changeCount uint64) *returnWatch {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	watch := &returnWatch{changeCount: changeCount + 1}
	descriptor, err := getInotifyDescriptor()
	if err == nil {
		err = waitForProbe(ctx, f.prober.startProbe(f.newReadingLookup(ctx, file), func(path string) (err error) {
			watch.watchID, err = unix.InotifyAddWatch(descriptor, path, unix.IN_MODIFY|unix.IN_ONESHOT)
			return err
		}))
	}
	if err != nil {
		return nil
	}
	return watch
}

// hasReturned removes w, which may be nil, and reports whether an event that no other request explains had done so.
func (w *returnWatch) hasReturned(file *node) bool {
	if w == nil {
		return false
	}
	descriptor, _ := getInotifyDescriptor()
	file.changeCount.Add(1) // Another thread's call can have the same watchID.
	_, err := unix.InotifyRmWatch(descriptor, uint32(w.watchID))
	_, _ = unix.Read(descriptor, make([]byte, 64*unix.SizeofInotifyEvent)) // This only discards events.
	return errors.Is(err, unix.EINVAL) && file.changeCount.Load() == w.changeCount+1
}
