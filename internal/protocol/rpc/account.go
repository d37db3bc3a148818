package rpc

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/base/fairshare"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// account is what one identity uses of a Server, over all its connections.
type account struct {
	conns, requestMemory, queuedBytes, forwardedCalls fairshare.Share
	// reservations is acquired before the server's, so that one identity cannot fill the queue of that.
	reservations, serverReservations *semaphore.Weighted
}

// accountTable has an account for each identity that is connected or has a request in flight.
type accountTable struct {
	// Roles are counted separately, so that clients cannot starve replication.
	totalsByRole [RoleClient + 1]struct{ conns, requestMemory, queuedBytes, forwardedCalls atomic.Int64 }
	reservations *semaphore.Weighted
	// clientConnCount counts the connections that clients have ever opened.
	clientConnCount atomic.Uint64

	mutex    sync.Mutex
	accounts map[Peer]*account
	// sweepSize is the length of accounts at which the idle ones are removed.
	sweepSize int
}

func newAccountTable() *accountTable {
	return &accountTable{reservations: semaphore.NewWeighted(maxServerReservedBytes), accounts: map[Peer]*account{}}
}

// addConn counts a connection of peer, unless that exceeds its share of limit.
func (t *accountTable) addConn(peer Peer, limit int64) (*account, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.accounts) >= t.sweepSize {
		t.removeIdleLocked()
	}
	a := t.accounts[peer]
	if a == nil {
		totals := &t.totalsByRole[peer.Role]
		a = &account{reservations: semaphore.NewWeighted(maxAccountReservedBytes), serverReservations: t.reservations}
		a.conns.Total, a.requestMemory.Total, a.queuedBytes.Total = &totals.conns, &totals.requestMemory, &totals.queuedBytes
		a.forwardedCalls.Total = &totals.forwardedCalls
		t.accounts[peer] = a
	}
	if !a.conns.TryAdd(1, limit) {
		return nil, errcode.New(errcode.Overloaded, "%q has %d connections, which is its share of the limit of %d", peer.Name, a.conns.Load(), limit)
	}
	return a, nil
}

// GetAcceptedCount returns how many connections of clients this server has accepted.
func (s *Server) GetAcceptedCount() uint64 { return s.accounts.clientConnCount.Load() }

// removeIdleLocked keeps an account whose requests have outlived its connections, so that
// reconnecting gives no new share.
func (t *accountTable) removeIdleLocked() {
	for peer, a := range t.accounts {
		if a.conns.Load() == 0 && a.requestMemory.Load() == 0 {
			delete(t.accounts, peer)
		}
	}
	t.sweepSize = 2 * len(t.accounts)
}

func (a *account) tryReserve(size int64) bool {
	if !a.reservations.TryAcquire(size) {
		return false
	}
	if !a.serverReservations.TryAcquire(size) {
		a.reservations.Release(size)
		return false
	}
	return true
}

// reserve waits in FIFO order for the memory of a response.
func (a *account) reserve(ctx context.Context, size int64) error {
	if err := a.reservations.Acquire(ctx, size); err != nil {
		return err
	}
	err := a.serverReservations.Acquire(ctx, size)
	if err != nil {
		a.reservations.Release(size)
	}
	return err
}

func (a *account) releaseReservation(size int64) {
	a.serverReservations.Release(size)
	a.reservations.Release(size)
}
