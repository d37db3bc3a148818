package namespace

import (
	"context"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// optimisticAttemptCount is the number of conflicts after which a change of attributes reserves its inode.
const optimisticAttemptCount = 3

// retryInodeChange is retryOnConflict for the attributes of one inode. Without a reservation, a client
// would lose every round to nearer ones for as long as they keep changing that inode.
func (t *Tree) retryInodeChange(ctx context.Context, id format.FileID, attempt func(context.Context) error) error {
	var attemptCount int
	err := t.retryOnConflict(ctx, func(ctx context.Context) error {
		if attemptCount++; attemptCount > optimisticAttemptCount {
			t.updateReservation(ctx, &wire.ReserveInodeRequest{File: id[:]})
		}
		return attempt(ctx)
	})
	if attemptCount > optimisticAttemptCount {
		// A stored change has ended the reservation, but the last attempt may have stored nothing.
		releaseContext, cancel := context.WithTimeout(ctx, session.CleanupTimeout)
		defer cancel()
		t.updateReservation(releaseContext, &wire.ReserveInodeRequest{File: id[:], Release: true})
	}
	return err
}

// updateReservation completes and sends request. It ignores errors, because no result depends on a reservation.
func (t *Tree) updateReservation(ctx context.Context, request *wire.ReserveInodeRequest) {
	if isSupported, _ := t.volume.Client.HasMetaFeatureLevel(ctx, format.FeatureLevel1); !isSupported {
		return
	}
	if isSupported, _ := t.volume.Client.HasMetaFeatureLevel(ctx, format.FeatureLevel2); isSupported {
		request.RoundTripUs = t.volume.Client.GetRoundTripMicroseconds()
	}
	if sessionID, err := t.volume.Client.GetSessionID(ctx); err == nil {
		request.Volume, request.Session = uint64(t.volume.ID), sessionID
		_, _ = session.Call(ctx, t.volume.Client, t.volume.Shard, wire.ReserveInode, request)
	}
}
