package mount

// The release of a lock follows the commit of all buffered writes, which waits for the cluster. A killed process
// exits before that, and its locks last until the commit ends.

import (
	"context"
	"time"

	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

type lockOwnerKey struct {
	file  format.FileID
	owner uint64
}

// releaseUnlessKilled waits for release. If the process of threadID is killed, it waits for at most closeTimeout more.
func (f *fileSystem) releaseUnlessKilled(key lockOwnerKey, threadID uint32, release func()) {
	released := make(chan struct{})
	go func() {
		defer close(released)
		release()
	}()
	for isKilled := false; !isKilled; isKilled = caller.IsProcessKilled(threadID) || caller.IsBeingKilled(threadID) {
		select {
		case <-released:
			return
		case <-time.After(closeTimeout):
		}
	}
	f.exitReleases.Store(key, released)
	go func() {
		<-released
		f.exitReleases.CompareAndDelete(key, released)
	}()
}

// waitForExitRelease precedes a lock request. The kernel can give a new process the owner ID of a killed
// one, whose late release would end the new lock.
func (f *fileSystem) waitForExitRelease(ctx context.Context, key lockOwnerKey) error {
	released, ok := f.exitReleases.Load(key)
	if !ok {
		return nil
	}
	select {
	case <-released.(chan struct{}):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
