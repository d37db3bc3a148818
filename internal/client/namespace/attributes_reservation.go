package namespace

import (
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// optimisticAttemptCount is the number of conflicts after which a change reserves its inode or entries.
const optimisticAttemptCount = 3

// retryInodeChange is retryWithReservations for the attributes of one inode.
func (t *Tree) retryInodeChange(ctx context.Context, id format.FileID, attempt func(context.Context) error) error {
	return t.retryWithReservations(ctx, func() []format.FileID { return []format.FileID{id} }, attempt)
}

// retryEntryChange is retryWithReservations for a change that depends on the children of entries.
func (t *Tree) retryEntryChange(ctx context.Context, entries []entryName, attempt func(context.Context) error) error {
	return t.retryWithReservations(ctx, func() (ids []format.FileID) {
		for _, entry := range entries {
			ids = append(ids, t.deriveReservationID(entry))
		}
		slices.SortFunc(ids, func(a, b format.FileID) int { return slices.Compare(a[:], b[:]) })
		return ids
	}, attempt)
}

// RetryReplacement repeats attempt after each Conflict, until the client's timeout. attempt reads an entry and its
// inode, and replaces them on condition that neither has changed. getEntry returns the entry that it read last.
func (t *Tree) RetryReplacement(ctx context.Context, getEntry func() EntryCondition, attempt func() error) error {
	var wasEntryReserved bool
	listIDs := func() []format.FileID {
		entry := getEntry()
		ids := []format.FileID{t.deriveReservationID(entryName{entry.Parent, entry.Name})}
		// An inode that was read before the entry's reservation has probably been replaced.
		if entry.Expected != nil && wasEntryReserved {
			ids = append(ids, entry.Expected.ID)
		}
		wasEntryReserved = true
		return ids
	}
	return t.retryWithReservations(ctx, listIDs, func(ctx context.Context) error {
		// The timeout does not interrupt an attempt, whose outcome would be unknown.
		if ctx.Err() != nil {
			return errcode.New(errcode.Unavailable, "other clients kept changing %q until the timeout", getEntry().Name)
		}
		return attempt()
	})
}

func (t *Tree) deriveReservationID(entry entryName) format.FileID {
	keys := t.volume.Keys()
	return wire.DeriveEntryReservationID(entry.parent[:], keys.File(entry.parent).HashName(entry.name, keys.Epoch()))
}

// retryWithReservations is retryOnConflict, and reserves the result of listIDs after optimisticAttemptCount conflicts.
// Otherwise a client would lose every round to nearer ones for as long as they keep making changes.
func (t *Tree) retryWithReservations(ctx context.Context, listIDs func() []format.FileID, attempt func(context.Context) error) error {
	var attemptCount int
	reservedIDs := map[format.FileID]bool{}
	var turnEnds []func()
	defer func() {
		for _, endTurn := range turnEnds {
			endTurn()
		}
	}()
	err := t.retryOnConflict(ctx, func(ctx context.Context) error {
		if attemptCount++; attemptCount > optimisticAttemptCount {
			// A call queues only for its first IDs, which are sorted, so no calls wait for each other.
			ids := slices.Compact(listIDs())
			if attemptCount == optimisticAttemptCount+1 {
				for _, id := range ids {
					turnEnds = append(turnEnds, t.reservations.awaitTurn(ctx, id))
				}
			}
			if ctx.Err() != nil { // It may lack its turn, and its release would end the reservation of another call.
				return attempt(ctx)
			}
			for _, id := range ids {
				reservedIDs[id] = true
				t.updateReservation(ctx, &wire.ReserveInodeRequest{File: id[:]})
			}
		}
		return attempt(ctx)
	})
	for id := range reservedIDs {
		// A stored change has ended the reservation, but the last attempt may have stored nothing, or have been canceled in the queue.
		releaseContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), session.CleanupTimeout)
		t.updateReservation(releaseContext, &wire.ReserveInodeRequest{File: id[:], Release: true})
		cancel()
	}
	return err
}

// updateReservation completes and sends request. It ignores errors, because no result depends on a reservation.
func (t *Tree) updateReservation(ctx context.Context, request *wire.ReserveInodeRequest) {
	request.RoundTripUs = t.volume.Client.GetRoundTripMicroseconds()
	if sessionID, err := t.volume.Client.GetSessionID(ctx); err == nil {
		request.Volume, request.Session = uint64(t.volume.ID), sessionID
		_, _ = session.Call(ctx, t.volume.Client, t.volume.Shard, wire.ReserveInode, request)
	}
}
