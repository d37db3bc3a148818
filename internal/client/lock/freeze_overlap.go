package lock

// A session has one freeze per file, so its overlapping calls could extend that for ever, and the leader could not let a
// writer pass. So a call shares only a recent freeze, and otherwise waits for its end.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	maxSharedFreezeAge = 500 * time.Millisecond
	// maxUnfreezeWait bounds the delay that a stalled call causes for the others.
	maxUnfreezeWait = timing.FailoverTimeout
)

// sharedFreeze stands for the overlapping calls that freeze one file.
type sharedFreeze struct {
	startTime time.Time
	calls     []*FreezeCall
	ended     chan struct{}
}

// sharedFreezes has the files that the client freezes. The zero value is empty.
type sharedFreezes struct {
	mutex  sync.Mutex
	byFile map[format.FileID]*sharedFreeze
}

// awaitOldFreezes waits until each freeze of files that is now older than maxSharedFreezeAge has ended or stalled.
func (s *sharedFreezes) awaitOldFreezes(ctx context.Context, files []format.FileID) {
	startTime := time.Now()
	for _, freeze := range s.listOldFreezes(files) {
		s.awaitEnd(ctx, freeze, startTime)
	}
}

func (s *sharedFreezes) listOldFreezes(files []format.FileID) (freezes []*sharedFreeze) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range files {
		if current := s.byFile[file]; current != nil && time.Since(current.startTime) > maxSharedFreezeAge {
			freezes = append(freezes, current)
		}
	}
	return freezes
}

// awaitEnd returns early if the calls of freeze make no progress for maxUnfreezeWait after startTime.
func (s *sharedFreezes) awaitEnd(ctx context.Context, freeze *sharedFreeze, startTime time.Time) {
	for {
		idleDuration := min(time.Since(startTime), s.getIdleDuration(freeze))
		if idleDuration >= maxUnfreezeWait {
			return
		}
		select {
		case <-freeze.ended:
			return
		case <-ctx.Done():
			return
		case <-time.After(maxUnfreezeWait - idleDuration):
		}
	}
}

// getIdleDuration returns the time since any call of freeze made progress, up to maxUnfreezeWait.
func (s *sharedFreezes) getIdleDuration(freeze *sharedFreeze) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	idleDuration := maxUnfreezeWait
	for _, call := range freeze.calls {
		idleDuration = min(idleDuration, time.Since(call.progressTime))
	}
	return idleDuration
}

func (s *sharedFreezes) addCall(file format.FileID, call *FreezeCall) (removeCall func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byFile == nil {
		s.byFile = map[format.FileID]*sharedFreeze{}
	}
	if s.byFile[file] == nil {
		s.byFile[file] = &sharedFreeze{startTime: time.Now(), ended: make(chan struct{})}
	}
	current := s.byFile[file]
	current.calls, call.progressTime = append(current.calls, call), time.Now()
	return sync.OnceFunc(func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		index := slices.Index(current.calls, call)
		current.calls, call.progressTime = slices.Delete(current.calls, index, index+1), time.Now()
		if len(current.calls) == 0 {
			close(current.ended)
			delete(s.byFile, file)
		}
	})
}
