package content

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

func (f *fixture) newReservation(key FileKey, blockCount uint64) *wire.ReserveQuotaCommand {
	return &wire.ReserveQuotaCommand{Request: &wire.ReserveQuotaRequest{Volume: uint64(key.Volume), Operation: f.newOperation(testSession), BlockCount: blockCount}}
}

func (f *fixture) requireUsedBlocks(key FileKey, expected uint64) {
	f.Helper()
	require.Equal(f, expected, view(f, func(reader kv.Reader) uint64 { return GetUsedBlocks(reader, key.Volume) }))
}

func TestCommitTakesGrowthFromOwnReservation(t *testing.T) {
	f := newFixture(t)
	key := f.createFile(1)
	reservation := f.newReservation(key, 10)
	mustApply(f, (*Batch).ReserveQuota, reservation)
	f.requireUsedBlocks(key, 11)
	commitWithoutShare := func(sessionID, blockCount uint64, usesReservation bool) error {
		request := f.newEdgeWrite(key, 0, blockCount)
		request.Operation, request.UseQuotaReservation = f.newOperation(sessionID), usesReservation
		request.Operation.Slot = 1
		_, err := apply(f, (*Batch).CommitWithinLimit, &wire.LimitedCommitCommand{Commit: request, ShareVersion: new(uint64)})
		return err
	}
	var refusal *ShareError
	require.ErrorAs(t, commitWithoutShare(testSession, 2, false), &refusal)
	require.ErrorAs(t, commitWithoutShare(testSession+1, 2, true), &refusal)
	require.ErrorAs(t, commitWithoutShare(testSession, 13, true), &refusal)
	require.EqualValues(t, 2, refusal.Request.GrowthBlocks)
	require.NoError(t, commitWithoutShare(testSession, 7, true))
	mustApply(f, (*Batch).ReserveQuota, reservation) // A duplicate adds nothing.
	f.requireUsedBlocks(key, 11)
	require.ErrorAs(t, commitWithoutShare(testSession, 12, true), &refusal)
	mustApply(f, (*Batch).ReserveQuota, f.newReservation(key, 0))
	f.requireUsedBlocks(key, 7)
	require.Zero(t, f.countKeys(prefixQuotaReservation, prefixQuotaReservation))
}

func TestDelayedReleaseKeepsLaterReservation(t *testing.T) {
	f := newFixture(t)
	key := f.createFile(1)
	release := f.newReservation(key, 0)
	release.Request.Operation.Slot = 1
	mustApply(f, (*Batch).ReserveQuota, f.newReservation(key, 10))
	mustApply(f, (*Batch).ReserveQuota, release)
	f.requireUsedBlocks(key, 11)
}

func TestReservationIsLimited(t *testing.T) {
	f := newFixture(t)
	key := f.createFile(1)
	pastShare := f.newReservation(key, 10)
	pastShare.ShardLimitBlocks, pastShare.ShareVersion = 10, new(uint64)
	f.update(func(b *Batch) {
		var refusal *ShareError
		require.ErrorAs(t, b.ReserveQuota(pastShare), &refusal)
		require.ErrorIs(t, b.ReserveQuota(f.newReservation(key, format.MaxReservedQuotaBlocks+1)), errcode.InvalidArgument)
		require.ErrorIs(t, b.ReserveQuota(&wire.ReserveQuotaCommand{}), errcode.InvalidArgument)
	})
	f.requireUsedBlocks(key, 1)
}
