package lock

// A session has one freeze per file, so its overlapping calls could extend that for ever, and the leader could not let a
// writer pass. So a call shares only a recent freeze, and otherwise waits for its end.

import (
	"context"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	maxSharedFreezeAge = 500 * time.Millisecond
	// maxUnfreezeWait bounds the delay that a stalled call causes for the others.
	maxUnfreezeWait = 5 * time.Second
)

// sharedFreeze stands for the overlapping calls that freeze one file.
type sharedFreeze struct {
	startTime time.Time
	callCount int
	ended     chan struct{}
}

// sharedFreezes has the files that the client freezes. The zero value is empty.
type sharedFreezes struct {
	mutex  sync.Mutex
	byFile map[format.FileID]*sharedFreeze
}

// awaitOldFreeze waits for the end of a freeze of file that is older than maxSharedFreezeAge.
func (s *sharedFreezes) awaitOldFreeze(ctx context.Context, file format.FileID) {
	s.mutex.Lock()
	current := s.byFile[file]
	s.mutex.Unlock()
	if current != nil && time.Since(current.startTime) > maxSharedFreezeAge {
		select {
		case <-current.ended:
		case <-time.After(maxUnfreezeWait):
		case <-ctx.Done():
		}
	}
}

func (s *sharedFreezes) addCall(file format.FileID) (removeCall func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byFile == nil {
		s.byFile = map[format.FileID]*sharedFreeze{}
	}
	if s.byFile[file] == nil {
		s.byFile[file] = &sharedFreeze{startTime: time.Now(), ended: make(chan struct{})}
	}
	current := s.byFile[file]
	current.callCount++
	return sync.OnceFunc(func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if current.callCount--; current.callCount == 0 {
			close(current.ended)
			delete(s.byFile, file)
		}
	})
}
