package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// verdictDelay is how long a verdict waits for a commit to travel with. It is below the age at which the shard
	// resolves an intent by itself.
	verdictDelay = 1500 * time.Millisecond
	// maxQueuedVerdicts bounds the verdicts of one scope.
	maxQueuedVerdicts = 4096
)

// verdictScope names the verdicts that one request can carry.
type verdictScope struct {
	volume uint64
	shard  uint32
}

func (f *file) getVerdictScope() verdictScope { return verdictScope{uint64(f.volume.id), f.shard} }

type queuedVerdict struct {
	*wire.Verdict
	dueTime    time.Time
	isInFlight bool
}

// verdictQueue holds the verdicts on this client's intents until their shards have applied them. Losing one costs
// only time: the shard then derives it from the storage servers.
type verdictQueue struct {
	client *Client

	mutex sync.Mutex
	// scopes has no empty element, and each is in the order of dueTime.
	scopes     map[verdictScope][]queuedVerdict
	isFlushing bool
}

func newVerdictQueue(client *Client) *verdictQueue {
	return &verdictQueue{client: client, scopes: map[verdictScope][]queuedVerdict{}}
}

func (q *verdictQueue) addVerdict(scope verdictScope, verdict *wire.Verdict) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.scopes[scope]) < maxQueuedVerdicts {
		q.scopes[scope] = append(q.scopes[scope], queuedVerdict{Verdict: verdict, dueTime: time.Now().Add(verdictDelay)})
	}
	if !q.isFlushing {
		q.isFlushing = q.client.startTask(q.flushUntilEmpty)
	}
}

// takeVerdicts returns verdicts for a request. The caller passes them to finishDelivery.
func (q *verdictQueue) takeVerdicts(scope verdictScope) (taken []*wire.Verdict) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queued := q.scopes[scope]
	for index := range queued {
		if !queued[index].isInFlight && len(taken) < format.MaxVerdicts {
			queued[index].isInFlight, taken = true, append(taken, queued[index].Verdict)
		}
	}
	return taken
}

// finishDelivery removes verdicts if isDone is set, and otherwise leaves them to another request.
func (q *verdictQueue) finishDelivery(scope verdictScope, taken []*wire.Verdict, isDone bool) {
	if len(taken) == 0 {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	remaining := q.scopes[scope][:0]
	for _, queued := range q.scopes[scope] {
		if isTaken := slices.Contains(taken, queued.Verdict); !isTaken || !isDone {
			queued.isInFlight = queued.isInFlight && !isTaken
			remaining = append(remaining, queued)
		}
	}
	if q.scopes[scope] = remaining; len(remaining) == 0 {
		delete(q.scopes, scope)
	}
}

// listConfirmed returns the write IDs of a file's committed intents, so that a lookup need not wait for them.
func (q *verdictQueue) listConfirmed(f *file) (writeIDs [][]byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, queued := range q.scopes[f.getVerdictScope()] {
		if queued.IsCommitted && format.FileID(queued.File) == f.id && len(writeIDs) < format.MaxVerdicts {
			writeIDs = append(writeIDs, queued.WriteId)
		}
	}
	return writeIDs
}

// flushUntilEmpty sends the verdicts that no commit has taken in time, and all of them when the client closes.
func (q *verdictQueue) flushUntilEmpty(lifetime context.Context) {
	for delay := verdictDelay; delay > 0; {
		if periodic.Sleep(lifetime, delay) != nil {
			q.mutex.Lock()
			scopes := slices.Collect(maps.Keys(q.scopes))
			q.mutex.Unlock()
			q.flushScopes(scopes)
			return
		}
		var scopes []verdictScope
		scopes, delay = q.listDueScopes()
		q.flushScopes(scopes)
	}
}

// listDueScopes also returns the time until the next one is due. That is 0 if the queue is empty, which ends the flushing.
func (q *verdictQueue) listDueScopes() (scopes []verdictScope, delay time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isFlushing = len(q.scopes) > 0; !q.isFlushing {
		return nil, 0
	}
	delay = verdictDelay
	for scope, queued := range q.scopes {
		if remaining := time.Until(queued[0].dueTime); remaining > 0 {
			delay = min(delay, remaining)
		} else {
			scopes = append(scopes, scope)
		}
	}
	return scopes, delay
}

func (q *verdictQueue) flushScopes(scopes []verdictScope) {
	ctx, cancel := context.WithTimeout(context.Background(), cleanupTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, scope := range scopes {
		for taken := q.takeVerdicts(scope); len(taken) > 0; taken = q.takeVerdicts(scope) {
			calls.Go(func() {
				_, _ = metaclient.Call(ctx, q.client.meta, scope.shard, wire.ResolveIntents, &wire.ResolveIntentsRequest{Volume: scope.volume, Verdicts: taken})
				q.finishDelivery(scope, taken, true)
			})
		}
	}
	calls.Wait()
}
