package content

import (
	"context"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// leaseRenewalInterval is a quarter of the time after which the leader ends a lease.
	leaseRenewalInterval = 250 * time.Millisecond
	// leaseProgressTimeout is how long a client keeps its lease without receiving a grant or storing a
	// fragment. One that reaches metadata but not storage must not block the file.
	leaseProgressTimeout = 5 * time.Second
)

// lease renews a grant, and a combiner's later ones, for as long as their holder makes progress.
type lease struct {
	file *file
	// combinerID is the ID under which the holder offered to combine, or 0.
	combinerID uint64

	mutex      sync.Mutex
	id         uint64
	progressAt time.Time
	// timer is nil once the lease is stopped.
	timer *time.Timer
}

func (f *file) newLease(combinerID uint64) *lease {
	l := &lease{file: f, combinerID: combinerID}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.timer = time.AfterFunc(leaseRenewalInterval, l.renewPeriodically)
	return l
}

// getID returns the ID of the last grant, or 0 for a nil lease.
func (l *lease) getID() uint64 {
	if l == nil {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.id
}

// setID records the arrival of a grant. A combiner whose grants follow each other quickly sends no renewals.
func (l *lease) setID(id uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.id, l.progressAt = id, time.Now()
	l.timer.Reset(leaseRenewalInterval)
}

// noteProgress does nothing on a nil lease.
func (l *lease) noteProgress() {
	if l != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.progressAt = time.Now()
	}
}

// renewPeriodically does not wait for replies, so renewals keep their pace at any round-trip time.
func (l *lease) renewPeriodically() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.timer == nil {
		return
	}
	l.timer.Reset(leaseRenewalInterval)
	if time.Since(l.progressAt) < leaseProgressTimeout {
		l.file.Volume.Client.StartTask(func(ctx context.Context) { l.sendUpdate(ctx, false) })
	}
}

// stop ends the renewals. A commit ends the lease by itself; after a failure, release spares the other
// clients its timeout.
func (l *lease) stop(release bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.timer.Stop()
	l.timer = nil
	if release {
		l.file.Volume.Client.StartTask(func(ctx context.Context) { l.sendUpdate(ctx, true) })
	}
}

func (l *lease) sendUpdate(ctx context.Context, release bool) {
	ctx, cancel := context.WithTimeout(ctx, session.CleanupTimeout)
	defer cancel()
	f := l.file
	request := &wire.LeaseRequest{Volume: uint64(f.Volume.ID), File: f.ID[:], Lease: l.getID(), CombinerId: l.combinerID, Release: release}
	_, _ = metaclient.Call(ctx, f.Volume.Client.Meta(), f.Shard, wire.UpdateLease, request)
}
