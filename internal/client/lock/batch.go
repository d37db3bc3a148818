package lock

// A session has one record per file, so its updates run one at a time. To let many owners lock one file
// faster than one per round trip, an update also carries the queued calls of other owners.

import (
	"context"
	"slices"
	"sync"
)

// maxLockBatchLength bounds the calls that one update considers, since it compares each pair.
const maxLockBatchLength = 64

// lockCall is a SetLock whose step is queued. Only steps of its file use isApplied.
type lockCall struct {
	ctx       context.Context
	changes   []Lock
	isApplied bool
}

func (c *lockCall) isUnlock() bool { return getStrongestMode(c.changes) == Unlocked }

// dependsOn reports whether the order of c and other matters.
func (c *lockCall) dependsOn(other *lockCall) bool {
	return slices.ContainsFunc(c.changes, func(change Lock) bool {
		return slices.ContainsFunc(other.changes, change.hasSameOwner) || slices.ContainsFunc(other.changes, change.excludes)
	})
}

// lockQueue has the calls of each file that have neither started nor been applied, in call order. The zero value is empty.
type lockQueue struct {
	mutex sync.Mutex
	calls map[lockKey][]*lockCall
}

func (q *lockQueue) addCall(key lockKey, call *lockCall) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.calls == nil {
		q.calls = map[lockKey][]*lockCall{}
	}
	q.calls[key] = append(q.calls[key], call)
}

// removeCall returns the first of the calls that remain.
func (q *lockQueue) removeCall(key lockKey, call *lockCall) []*lockCall {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	remaining := slices.DeleteFunc(q.calls[key], func(other *lockCall) bool { return other == call })
	if q.calls[key] = remaining; len(remaining) == 0 {
		delete(q.calls, key)
	}
	return slices.Clone(remaining[:min(len(remaining), maxLockBatchLength)])
}

// applyBatch tries to apply first together with queued calls. After a conflict or an error it has changed
// nothing, and each call finds its own result. Unlocks are not mixed with acquisitions, which can be refused.
func (l *lockedFile) applyBatch(ctx context.Context, first *lockCall, queued []*lockCall) {
	if first.isApplied || len(queued) == 0 {
		return
	}
	var batch []*lockCall
	var changes []Lock
	calls := slices.Insert(queued, 0, first)
	for index, call := range calls {
		if call.ctx.Err() != nil || call.isUnlock() != first.isUnlock() || slices.ContainsFunc(calls[:index], call.dependsOn) {
			continue
		}
		if conflict, _ := l.findLocalConflict(l.sessionID, call.changes...); conflict == nil {
			batch, changes = append(batch, call), append(changes, call.changes...)
		}
	}
	if len(batch) < 2 {
		return
	}
	if conflict, err := l.applyChanges(ctx, changes); conflict == nil && err == nil {
		for _, call := range batch {
			call.isApplied = true
			l.table.queue.removeCall(newLockKey(l.file.Volume, l.file.ID), call)
		}
	}
}
