package mount

// The kernel sends the RELEASE that ends a flock or OFD lock after close(2) has returned, and the FLUSH of the last close
// equals that of any other. So each FLUSH announces a possible release, and another mount waits for its outcome
// before it refuses a lock.

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// An announcement is a lock of a random byte in the file's table for closePurpose.
	closePurpose = "close"
	// announcementLifetime is how long the holder waits for a RELEASE to arrive.
	announcementLifetime = time.Second
	// announcementTimeout bounds the delay of a close while the cluster is unreachable.
	announcementTimeout = 2 * time.Second
	// maxAwaitedAnnouncements bounds a contender's wait for a holder that keeps closing duplicates.
	maxAwaitedAnnouncements = 3
)

// closeAnnouncement is the last announcement of a handle. The zero value is none.
type closeAnnouncement struct {
	mutex  sync.Mutex
	expiry *time.Timer
}

// announceClose precedes the reply to a FLUSH. It replaces the handle's earlier announcement, whose close was not the last.
func (f *fileSystem) announceClose(in *fuse.FlushIn) {
	opened := f.handles.get(in.Fh)
	if !f.volume.HasLocksOfHandle(opened.fileID, in.Fh) {
		return
	}
	offset, handle := rand.Int64(), in.Fh
	f.updateAnnouncement(opened.fileID, lock.Lock{Last: lock.MaxOffset, Owner: handle}, lock.Lock{Mode: lock.Shared, First: offset, Last: offset, Owner: handle})
	announcement := &opened.closeAnnouncement
	announcement.mutex.Lock()
	defer announcement.mutex.Unlock()
	if announcement.expiry != nil {
		announcement.expiry.Stop()
	}
	announcement.expiry = time.AfterFunc(announcementLifetime, func() { f.updateAnnouncement(opened.fileID, lock.Lock{Last: lock.MaxOffset, Owner: handle}) })
}

// updateAnnouncement ignores errors, because a missing announcement only lets a contender be refused earlier.
func (f *fileSystem) updateAnnouncement(id format.FileID, changes ...lock.Lock) {
	ctx, cancel := context.WithTimeout(f.lifetime, announcementTimeout)
	defer cancel()
	_, _ = f.volume.NewAuxiliaryManager().SetLock(ctx, lock.DeriveID(id, closePurpose), changes...)
}

// beginRelease keeps the announcement until endRelease is called.
func (a *closeAnnouncement) beginRelease() (endRelease func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if expiry := a.expiry; expiry != nil && expiry.Stop() {
		return func() { expiry.Reset(0) }
	}
	return func() {}
}

// retryAfterCloses calls attempt, and repeats it after another mount's conflict once that mount's closes have taken effect.
func (f *fileSystem) retryAfterCloses(ctx context.Context, file *node, attempt func() (*lock.Conflict, error)) (*lock.Conflict, error) {
	conflict, err := attempt()
	waitContext, cancel := context.WithTimeout(ctx, announcementLifetime+announcementTimeout)
	defer cancel()
	for count, wasAnnounced := 0, true; conflict != nil && conflict.IsRemote() && wasAnnounced && count < maxAwaitedAnnouncements; count++ {
		wasAnnounced = f.waitForAnnouncedClose(waitContext, file)
		conflict, err = attempt() // An announcement can also have ended since the last attempt.
	}
	return conflict, err
}

// waitForAnnouncedClose waits until one announcement on file or ctx has ended, and reports whether there was one.
func (f *fileSystem) waitForAnnouncedClose(ctx context.Context, file *node) (wasAnnounced bool) {
	for query := (lock.Lock{Mode: lock.Exclusive, Last: lock.MaxOffset}); ; wasAnnounced = true {
		announcement, _ := f.volume.NewAuxiliaryManager().TestLock(ctx, lock.DeriveID(file.id, closePurpose), query)
		if announcement == nil || announcement.Wait(ctx) != nil {
			return wasAnnounced
		}
		query.First, query.Last = announcement.First, announcement.Last
	}
}
