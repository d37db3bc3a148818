package mount

import (
	"context"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
)

// Each change by another client evicts all pages of a file, so a mapping of a busy file would keep none. The mount therefore
// takes turns with that client, which last while the mapping loads new pages.

// maxTurnDuration bounds a turn, from its beginning.
const maxTurnDuration = time.Second

// workingSet follows the READs of a file's current turn.
type workingSet struct {
	mutex     sync.Mutex
	startTime time.Time
	// offsets has the start of each READ. A repeated one is no progress.
	offsets map[uint64]bool
	// pendingCount counts the READs of new offsets in progress, the last of which ended at growthTime.
	pendingCount int
	growthTime   time.Time
}

func (s *workingSet) beginTurn() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startTime, s.offsets = time.Now(), map[uint64]bool{}
	s.growthTime = s.startTime
}

// beginRead precedes the fetch of a READ at offset, and endRead follows it.
func (s *workingSet) beginRead(offset uint64) (endRead func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.startTime) >= maxTurnDuration || s.offsets[offset] {
		return func() {}
	}
	s.offsets[offset] = true
	s.pendingCount++
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.pendingCount, s.growthTime = s.pendingCount-1, time.Now()
	}
}

// isTurnOver reports whether the mapping has had as long to use its pages as it took to load them.
func (s *workingSet) isTurnOver() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	age := time.Since(s.startTime)
	return age >= maxTurnDuration || s.pendingCount == 0 && age >= 2*s.growthTime.Sub(s.startTime)
}

// finishTurn waits until the turn is over or mayWait reports false, and returns how long that took.
func (s *workingSet) finishTurn(ctx context.Context, mayWait func() bool) time.Duration {
	startTime := time.Now()
	for !s.isTurnOver() && mayWait() {
		if periodic.Sleep(ctx, time.Millisecond) != nil {
			break
		}
	}
	return time.Since(startTime)
}
