package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// leaseRenewalInterval is a quarter of the time after which the leader ends a lease.
	leaseRenewalInterval = 250 * time.Millisecond
	// leaseProgressTimeout is how long a combiner keeps its lease without storing a fragment. One
	// that reaches metadata but not storage must not block the file.
	leaseProgressTimeout = 5 * time.Second
)

// lease renews a grant for as long as its holder makes progress.
type lease struct {
	file      *file
	id        uint64
	grantedAt time.Time
	// progressAt is the time from grantedAt to the last progress.
	progressAt atomic.Int64
	timer      *time.Timer
	isStopped  atomic.Bool
}

func (f *file) holdLease(id uint64) *lease {
	l := &lease{file: f, id: id, grantedAt: time.Now()}
	l.timer = time.AfterFunc(leaseRenewalInterval, func() { f.volume.client.startTask(l.renewPeriodically) })
	return l
}

// getID returns 0 for a nil lease.
func (l *lease) getID() uint64 {
	if l == nil {
		return 0
	}
	return l.id
}

// noteProgress does nothing on a nil lease.
func (l *lease) noteProgress() {
	if l != nil {
		l.progressAt.Store(int64(time.Since(l.grantedAt)))
	}
}

func (l *lease) renewPeriodically(ctx context.Context) {
	ticker := time.NewTicker(leaseRenewalInterval)
	defer ticker.Stop()
	for !l.isStopped.Load() && time.Since(l.grantedAt)-time.Duration(l.progressAt.Load()) < leaseProgressTimeout {
		l.sendUpdate(false)
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// stop ends the renewals. A commit ends the lease by itself; after a failure, release spares the other
// clients its timeout.
func (l *lease) stop(release bool) {
	l.timer.Stop()
	l.isStopped.Store(true)
	if release {
		l.sendUpdate(true)
	}
}

// sendUpdate does not wait for the reply, so renewals keep their pace at any round-trip time.
func (l *lease) sendUpdate(release bool) {
	f := l.file
	request := &wire.LeaseRequest{Volume: uint64(f.volume.id), File: f.id[:], Lease: l.id, Release: release}
	f.volume.client.startTask(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
		defer cancel()
		_, _ = metaclient.Call(ctx, f.volume.client.meta, f.shard, wire.UpdateLease, request)
	})
}
