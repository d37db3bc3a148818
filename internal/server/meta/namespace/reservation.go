package namespace

import (
	"cmp"
	"context"
	"time"

	"github.com/blindfs/blindfs/internal/base/failstop"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// reservationTimeout covers the owner's two round trips, and bounds the delay that its crash causes.
	reservationTimeout = time.Second
	// Beyond maxReservationCount, a request reserves nothing.
	maxReservationCount = 4096
)

// reservationTable lets a client that keeps losing the compare-and-swap of an inode's attributes win one:
// the leader delays other sessions' changes meanwhile. A reservation affects only the order of proposals,
// so it is not replicated, and losing one is safe. See journal/contended-inodes.md.
type reservationTable struct {
	mutex   failstop.Mutex
	byInode map[address]*reservation
}

type reservation struct {
	session uint64
	timer   *time.Timer
	ended   chan struct{}
}

func (s *service) reserveInode(ctx context.Context, _ rpc.Peer, request *wire.ReserveInodeRequest) (*wire.Empty, error) {
	if err := cmp.Or(validateVolume(request.Volume), validateID(request.File)); err != nil {
		return nil, err
	}
	if err := s.node.Group(s.getVolumeShard(request.Volume)).CheckLeader(); err != nil {
		return nil, err
	}
	if inode := (address{format.VolumeID(request.Volume), format.FileID(request.File)}); request.Release {
		s.reservations.release(inode, request.Session)
	} else if s.reservations.awaitRelease(ctx, inode, request.Session); ctx.Err() == nil {
		s.reservations.tryReserve(inode, request.Session)
	}
	return &wire.Empty{}, nil
}

// awaitRelease returns once ctx or another session's reservation of inode has ended. It does not wait for
// the next one, so a request is delayed by at most reservationTimeout.
func (t *reservationTable) awaitRelease(ctx context.Context, inode address, session uint64) {
	t.mutex.Lock()
	current := t.byInode[inode]
	t.mutex.Unlock()
	if current != nil && current.session != session {
		select {
		case <-current.ended:
		case <-ctx.Done():
		}
	}
}

// tryReserve reserves inode for session, unless it is reserved already.
func (t *reservationTable) tryReserve(inode address, session uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byInode[inode] == nil && len(t.byInode) < maxReservationCount {
		timer := time.AfterFunc(reservationTimeout, func() { t.release(inode, session) })
		t.byInode[inode] = &reservation{session: session, timer: timer, ended: make(chan struct{})}
	}
}

// release ends session's reservation of inode, if any.
func (t *reservationTable) release(inode address, session uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if current := t.byInode[inode]; current != nil && current.session == session {
		current.timer.Stop()
		close(current.ended)
		delete(t.byInode, inode)
	}
}
