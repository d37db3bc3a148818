package client

import (
	"context"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// optimisticAttemptCount is the number of conflicts after which a change of attributes reserves its inode.
const optimisticAttemptCount = 3

// retryInodeChange is retryOnConflict for the attributes of one inode. Without a reservation, a client
// would lose every round to nearer ones for as long as they keep changing that inode.
func (v *Volume) retryInodeChange(ctx context.Context, id format.FileID, attempt func(context.Context) error) error {
	var attemptCount int
	err := v.retryOnConflict(ctx, func(ctx context.Context) error {
		if attemptCount++; attemptCount > optimisticAttemptCount {
			v.updateReservation(ctx, &wire.ReserveInodeRequest{File: id[:]})
		}
		return attempt(ctx)
	})
	if attemptCount > optimisticAttemptCount {
		// A stored change has ended the reservation, but the last attempt may have stored nothing.
		releaseContext, cancel := context.WithTimeout(ctx, cleanupTimeout)
		defer cancel()
		v.updateReservation(releaseContext, &wire.ReserveInodeRequest{File: id[:], Release: true})
	}
	return err
}

// updateReservation completes and sends request. It ignores errors, because no result depends on a reservation.
func (v *Volume) updateReservation(ctx context.Context, request *wire.ReserveInodeRequest) {
	if isSupported, _ := v.client.hasMetaFeatureLevel(ctx, format.FeatureLevel1); !isSupported {
		return
	}
	if session, err := v.client.sessions.getID(ctx); err == nil {
		request.Volume, request.Session = uint64(v.id), session
		_, _ = callGroup(ctx, v.client, v.shard, wire.ReserveInode, request)
	}
}
