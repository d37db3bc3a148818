package content

// A caller that acknowledges a change before its commit first reserves the change's growth in the file's shard, so that
// neither a lower quota nor another client's writes can refuse the commit. A reservation ends with its session.

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// reservationUnitBlocks divides each requested size, so that servers do not learn the number of small changes.
	reservationUnitBlocks = 4 << 20 / format.BlockSize
	// maxSpareBlocks bounds what a request adds for later changes. Below it, that equals the blocks claimed since the last release.
	maxSpareBlocks = 32 << 20 / format.BlockSize
	// reservationIdleTimeout is how long a reservation outlasts its last claim.
	reservationIdleTimeout = 2 * time.Second
	// reservationTimeout bounds a request, which can wait for another shard's share. None follows a failure for as long again.
	reservationTimeout = 2 * timing.FailoverTimeout
)

type quotaReservationKey struct {
	volume format.VolumeID
	shard  uint32
}

// quotaReservation is the client's view of its reservation for one volume in one shard. While sessionID lasts, the shard's
// record has at least claimedBlocks + spareBlocks, less the growth that the claims have committed.
type quotaReservation struct {
	quotaReservationKey
	client *session.Client
	// requestSlot is held by each new claim and each request, so that a request covers all claims.
	requestSlot *semaphore.Weighted
	idleTimer   *time.Timer

	// requestSlot guards these. sessionID is 0 if no request has been sent since the last release.
	sessionID                       uint64
	spareBlocks, totalClaimedBlocks uint64
	failureTime                     time.Time

	mutex         sync.Mutex
	claimedBlocks uint64
}

func (s *Store) getQuotaReservation(id format.FileID) *quotaReservation {
	key := quotaReservationKey{s.volume.ID, s.getFile(id).Shard}
	stored, isFound := s.engine.quotaReservations.Load(key)
	if !isFound {
		r := &quotaReservation{quotaReservationKey: key, client: s.volume.Client, requestSlot: semaphore.NewWeighted(1)}
		r.idleTimer = time.AfterFunc(math.MaxInt64, func() { r.client.StartTask(r.releaseIfIdle) })
		stored, _ = s.engine.quotaReservations.LoadOrStore(key, r)
	}
	return stored.(*quotaReservation)
}

// ClaimQuota reports whether it has reserved blockCount blocks for a commit to a file through MarkBuffered. If so, the caller
// passes them to FinishQuotaClaim after that commit.
func (s *Store) ClaimQuota(ctx context.Context, id format.FileID, blockCount uint64) bool {
	r := s.getQuotaReservation(id)
	if r.requestSlot.Acquire(ctx, 1) != nil {
		return false
	}
	defer r.requestSlot.Release(1)
	if sessionID, err := r.client.GetSessionID(ctx); err != nil || (sessionID != r.sessionID || r.spareBlocks < blockCount) && !r.extendReservation(ctx, blockCount) {
		return false
	}
	r.spareBlocks, r.totalClaimedBlocks = r.spareBlocks-blockCount, r.totalClaimedBlocks+blockCount
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.claimedBlocks += blockCount
	return true
}

// FinishQuotaClaim ends claims of ClaimQuota, whose changes are committed or discarded.
func (s *Store) FinishQuotaClaim(id format.FileID, blockCount uint64) {
	r := s.getQuotaReservation(id)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.claimedBlocks -= blockCount; r.claimedBlocks == 0 {
		r.idleTimer.Reset(reservationIdleTimeout)
	}
}

// ReleaseIdleQuota releases the volume's reservations that have no claim, without waiting for reservationIdleTimeout.
func (s *Store) ReleaseIdleQuota(ctx context.Context) {
	var releases sync.WaitGroup
	for _, stored := range s.engine.quotaReservations.Range {
		if r := stored.(*quotaReservation); r.volume == s.volume.ID {
			releases.Go(func() { r.releaseIfIdle(ctx) })
		}
	}
	releases.Wait()
}

func (r *quotaReservation) getClaimedBlocks() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.claimedBlocks
}

// extendReservation reports whether spareBlocks is at least blockCount afterwards.
func (r *quotaReservation) extendReservation(ctx context.Context, blockCount uint64) bool {
	claimedBlocks := r.getClaimedBlocks()
	neededUnits := (claimedBlocks + blockCount + min(r.totalClaimedBlocks, maxSpareBlocks) + reservationUnitBlocks - 1) / reservationUnitBlocks
	size := neededUnits * reservationUnitBlocks
	if size > format.MaxReservedQuotaBlocks {
		return false
	}
	if r.sendRequest(ctx, size) != nil {
		r.idleTimer.Reset(reservationIdleTimeout) // The request may have applied.
		return false
	}
	r.spareBlocks = size - claimedBlocks
	return true
}

func (r *quotaReservation) releaseIfIdle(ctx context.Context) {
	if r.requestSlot.Acquire(ctx, 1) != nil {
		return
	}
	defer r.requestSlot.Release(1)
	if r.sessionID == 0 || r.getClaimedBlocks() > 0 {
		return
	}
	if err := r.sendRequest(ctx, 0); errors.Is(err, errcode.Unavailable) || errors.Is(err, errcode.OutcomeUnknown) || ctx.Err() != nil {
		r.idleTimer.Reset(reservationIdleTimeout)
	} else {
		r.sessionID, r.totalClaimedBlocks = 0, 0
	}
}

// sendRequest sets the size of the record. It clears spareBlocks, because a failed request may have applied.
func (r *quotaReservation) sendRequest(ctx context.Context, size uint64) (err error) {
	if time.Since(r.failureTime) < reservationTimeout {
		return errcode.Unavailable
	}
	defer func() {
		if err != nil && ctx.Err() == nil {
			r.failureTime = time.Now()
		}
	}()
	requestContext, cancel := context.WithTimeout(ctx, reservationTimeout)
	defer cancel()
	if err := r.client.RequireMetaFeatureLevel(requestContext, format.FeatureLevel4, "a reservation of quota"); err != nil {
		return err
	}
	r.spareBlocks = 0
	_, err = r.client.RunOperation(requestContext, r.shard, session.AcceptAnySession, func(ctx context.Context, id *wire.OperationID) error {
		r.sessionID = id.Session
		request := &wire.ReserveQuotaRequest{Volume: uint64(r.volume), Shard: r.shard, Operation: id, BlockCount: size}
		_, err := metaclient.Call(ctx, r.client.Meta(), r.shard, wire.ReserveQuota, request)
		return err
	})
	return err
}
