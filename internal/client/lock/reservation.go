package lock

// All waiters race for a released lock, and a distant one would lose every time. So one that has been refused
// repeatedly asks the leader to delay other acquisitions on the file from the end of its wait until its own arrives.

import (
	"context"
	"sync"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// refusalsPerReservation bounds the delay for a holder that keeps changing its locks.
	refusalsPerReservation = 4
	maxRefusedFileCount    = 1024
)

// refusalCounts counts, for each file, the acquisitions that other sessions have prevented since the last that succeeded.
type refusalCounts struct {
	mutex  sync.Mutex
	byFile map[format.FileID]int
}

// recordResult follows an acquisition, and marks its conflict if the wait for that is to reserve the file.
func (r *refusalCounts) recordResult(file format.FileID, conflict *Conflict) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if conflict == nil {
		delete(r.byFile, file)
	} else if conflict.record != nil {
		if r.byFile == nil || len(r.byFile) == maxRefusedFileCount {
			r.byFile = map[format.FileID]int{}
		}
		r.byFile[file]++
		conflict.shouldReserve = r.byFile[file]%refusalsPerReservation == 0
	}
}

// addReservation ignores errors, because no result depends on a reservation.
func (c *Conflict) addReservation(ctx context.Context, request *wire.ReadLocksRequest) {
	client := c.file.Volume.Client
	request.WaiterSession, _ = client.GetSessionID(ctx)
	request.Reserve, request.RoundTripUs = c.shouldReserve, client.GetRoundTripMicroseconds()
}

// cancelWaits tells the leader that a caller has gone, so that file is not reserved for it. It does not block. The session's
// other waiters wake up, and keep their position.
func cancelWaits(file *session.File) {
	client := file.Volume.Client
	client.StartTask(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, session.CleanupTimeout)
		defer cancel()
		if id, err := client.GetSessionID(ctx); err == nil {
			_, _ = session.Call(ctx, client, file.Shard, wire.ReadLocks, &wire.ReadLocksRequest{Volume: uint64(file.Volume.ID), File: file.ID[:], WaitSession: id, WaiterSession: id})
		}
	})
}
