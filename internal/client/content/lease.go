package content

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/base/progress"
	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// leaseRenewalInterval is a quarter of the time after which the leader ends a lease.
	leaseRenewalInterval = timing.QueueLeaseTimeout / 4
	// leaseStallTimeout is how long, beyond leaseStallRoundTrips, a client renews its lease without progress, which
	// is a received grant or a stored fragment. It allows two renewals, so a stalled client blocks the file for 1.5 s.
	leaseStallTimeout    = 2*leaseRenewalInterval + timing.Tick
	leaseStallRoundTrips = 4
	// leaseProgressTimeout replaces it while a transfer explains the delay. It counts from the last bytes that moved.
	leaseProgressTimeout = 5 * timing.QueueLeaseTimeout
)

// lease renews a grant, and a combiner's later ones, for as long as their holder makes progress.
type lease struct {
	file *file
	// combinerID is the ID under which the holder offered to combine, or 0.
	combinerID uint64
	// transfer is nil while the holder waits for metadata servers.
	transfer atomic.Pointer[blockTransfer]
	// yield is called when the leader asks the holder to give up the lease.
	yield context.CancelCauseFunc

	mutex      sync.Mutex
	id         uint64
	progressAt time.Time
	// isAwaitingBatch is set during a combiner's AwaitBatch call. A reply that no grant is on its way then counts as progress.
	isAwaitingBatch bool
	// roundTrip is the duration of the newest answered renewal, which was sent at renewedAt.
	roundTrip time.Duration
	renewedAt time.Time
	// receivedBytes is what the leader had sent at the last call of renewPeriodically.
	receivedBytes int64
	// transferTimer is credited while the holder's blocks cross its link. It is nil before the first grant.
	transferTimer *progress.Timer
	// timer is nil once the lease is stopped.
	timer *time.Timer
}

// blockTransfer is the phase of a lease in which its holder reads a base and stores a draft.
type blockTransfer struct {
	baseIndices []uint64
	hasEnded    atomic.Bool
}

func (f *file) newLease(combinerID uint64, yield context.CancelCauseFunc) *lease {
	l := &lease{file: f, combinerID: combinerID, yield: yield}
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

func (l *lease) setAwaitingBatch(isAwaiting bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isAwaitingBatch, l.progressAt = isAwaiting, time.Now()
}

// noteProgress does nothing on a nil lease.
func (l *lease) noteProgress() {
	if l != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.progressAt = time.Now()
	}
}

// observeTransfers returns a context whose transfers count as progress while their bytes move.
func (l *lease) observeTransfers(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := progress.WithTimeout(ctx, -1)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.transferTimer = progress.GetTimer(ctx)
	return ctx, cancel
}

// beginTransfer does nothing on a nil lease.
func (l *lease) beginTransfer(baseIndices []uint64) {
	if l != nil {
		l.transfer.Store(&blockTransfer{baseIndices: baseIndices})
	}
}

// endTransfer does nothing on a nil lease, or without a transfer.
func (l *lease) endTransfer() {
	if l == nil {
		return
	}
	if transfer := l.transfer.Swap(nil); transfer != nil {
		transfer.hasEnded.Store(true)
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
	client := l.file.Volume.Client
	age, transfer, previousBytes := time.Since(l.progressAt), l.transfer.Load(), l.receivedBytes
	l.receivedBytes = client.Meta().GetLeaderStatus(l.file.Shard).ReceivedBytes
	if min(age, time.Since(l.transferTimer.GetState().CreditTime)) >= leaseProgressTimeout {
		return
	}
	hasProgressed := age < leaseStallTimeout+leaseStallRoundTrips*l.roundTrip
	isReceivingGrant := transfer == nil && l.receivedBytes-previousBytes >= format.BlockSize // Other replies are far smaller.
	isLeaderAnswering := l.renewedAt.After(l.progressAt)
	client.StartTask(func(ctx context.Context) {
		switch stalled := &l.file.stalledTransfer; {
		case hasProgressed || isReceivingGrant || transfer != nil && l.file.canReachStorage(ctx, transfer.baseIndices):
			stalled.CompareAndSwap(transfer, nil)
			l.renew(ctx)
		case transfer != nil && stalled.Swap(transfer) == transfer && isLeaderAnswering:
			// Storage alone was silent twice in a row. It took 1 s to notice, so the others must not wait for the expiry too.
			l.sendRequest(ctx, &wire.LeaseRequest{Release: true, IsCutOff: true})
		}
	})
}

// renew measures the round trip itself, because the estimate from pings follows an overload only slowly.
func (l *lease) renew(ctx context.Context) {
	start := time.Now()
	reply := l.sendRequest(ctx, &wire.LeaseRequest{})
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isAwaitingBatch && reply.GetIsLost() {
		l.progressAt = time.Now()
	}
	if reply != nil && start.After(l.renewedAt) {
		l.roundTrip, l.renewedAt = time.Since(start), start
	}
}

// canReachStorage reports whether each of the blocks has a quorum of responsive storage servers.
func (f *file) canReachStorage(ctx context.Context, indices []uint64) bool {
	return !slices.ContainsFunc(indices, func(index uint64) bool {
		return f.Volume.Client.Storage().IsCutOff(ctx, f.newFragmentRange(extent{first: index, end: index + 1}))
	})
}

// awaitStalledTransfer keeps a client that reaches no storage quorum out of the queue. Each of its mutations
// would otherwise block the file for a lease of its own.
func (f *file) awaitStalledTransfer(ctx context.Context) {
	for transfer := f.stalledTransfer.Load(); transfer != nil && !transfer.hasEnded.Load(); transfer = f.stalledTransfer.Load() {
		if periodic.Sleep(ctx, leaseRenewalInterval) != nil {
			return
		}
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
		l.file.Volume.Client.StartTask(func(ctx context.Context) { l.release(ctx) })
	}
}

func (l *lease) release(ctx context.Context) { l.sendRequest(ctx, &wire.LeaseRequest{Release: true}) }

// sendRequest fills in the request's file, lease and combiner. It returns nil after an error.
func (l *lease) sendRequest(ctx context.Context, request *wire.LeaseRequest) *wire.LeaseResponse {
	ctx, cancel := context.WithTimeout(ctx, session.CleanupTimeout)
	defer cancel()
	f := l.file
	request.Volume, request.File, request.Lease, request.CombinerId = uint64(f.Volume.ID), f.ID[:], l.getID(), l.combinerID
	reply, _ := metaclient.Call(ctx, f.Volume.Client.Meta(), f.Shard, wire.UpdateLease, request)
	if reply.GetShouldYield() {
		l.yield(errYielded)
	}
	return reply
}
