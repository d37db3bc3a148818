package namespace

import (
	"context"
	"sync"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// reservationQueues orders the calls of one client that need the same reservation. A shard reserves for a session, so they
// would otherwise get it together, and the first to finish would release it for all. The zero value is empty.
type reservationQueues struct {
	mutex sync.Mutex
	byID  map[format.FileID]*reservationQueue
}

type reservationQueue struct {
	// holder has an element while a call has its turn.
	holder    chan struct{}
	callCount int
}

// awaitTurn returns once the earlier calls for id have ended their turns, or ctx has ended. The caller must call endTurn once.
func (q *reservationQueues) awaitTurn(ctx context.Context, id format.FileID) (endTurn func()) {
	q.mutex.Lock()
	if q.byID == nil {
		q.byID = map[format.FileID]*reservationQueue{}
	}
	if q.byID[id] == nil {
		q.byID[id] = &reservationQueue{holder: make(chan struct{}, 1)}
	}
	queue := q.byID[id]
	queue.callCount++
	q.mutex.Unlock()

	hasTurn := false
	select {
	case queue.holder <- struct{}{}:
		hasTurn = true
	case <-ctx.Done():
	}
	return func() {
		if hasTurn {
			<-queue.holder
		}
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if queue.callCount--; queue.callCount == 0 {
			delete(q.byID, id)
		}
	}
}
