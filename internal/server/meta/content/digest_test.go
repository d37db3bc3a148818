package content

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// getListedDigest adds up the digests of the single blocks that ListGroup returns.
func (f *fixture) getListedDigest(group uint32) (digest format.Digest) {
	response := f.listGroup(&wire.ListGroupRequest{Group: group})
	require.Empty(f, response.NextPageToken)
	for _, r := range response.Ranges {
		for index := r.FirstBlock; index < r.FirstBlock+uint64(r.BlockCount); index++ {
			digest += format.GetRangeDigest(format.VolumeID(r.Volume), format.FileID(r.File), format.WriteID(r.WriteId), index, index+1)
		}
	}
	return digest
}

// Commits and polls also run between the steps of GetGroupDigest, and trims make the cache skip records.
func TestGroupDigestEqualsListingAtItsCursor(t *testing.T) {
	const blockCount = 4 * format.StripeBlocks
	for seed := range uint64(20) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		cache, key := f.NewFeedCache(16), f.createFile(blockCount)
		expected := map[[2]uint64]format.Digest{}
		var newest, trimmed uint64
		drawCursor := func() uint64 { return max(trimmed, 2, newest-min(newest, random.Uint64N(8))) }
		runStep := func() {
			switch first := random.Uint64N(blockCount - 400); {
			case newest == 0 || random.IntN(2) == 0:
				f.commit(f.newWrite(key, first, first+1+random.Uint64N(300)))
				newest = view(f, GetFeedSequence)
				for group := range f.PlacementGroupCount {
					expected[[2]uint64{uint64(group), newest}] = f.getListedDigest(group)
				}
			case random.IntN(4) > 0:
				_, err := cache.ReadChanges(f.store.View, &wire.ReadChangesRequest{Cursor: drawCursor()})
				require.NoError(t, err)
			}
		}
		interleave := func(read func(kv.Reader) error) error {
			defer func() {
				if cache.mutex.TryLock() {
					cache.mutex.Unlock()
					runStep()
				}
			}()
			return f.store.View(read)
		}
		for range 100 {
			runStep()
			if next := drawCursor(); next > trimmed && random.IntN(8) == 0 {
				mustApply(f, (*Batch).TrimFeed, &wire.TrimFeedCommand{FirstSequence: trimmed + 1, RecordCount: uint32(next - trimmed)})
				trimmed = next
			}
			request := &wire.GetGroupDigestRequest{Group: random.Uint32N(f.PlacementGroupCount), Cursor: drawCursor()}
			response, err := cache.GetGroupDigest(interleave, request)
			require.NoError(t, err)
			require.EqualValues(t, expected[[2]uint64{uint64(request.Group), request.Cursor}], response.GetDigest(), "seed %d", seed)
		}
		for _, cursor := range []uint64{trimmed - 1, newest + 1} {
			response, err := cache.GetGroupDigest(f.store.View, &wire.GetGroupDigestRequest{Cursor: cursor})
			require.NoError(t, err)
			require.Nil(t, response.Digest, "cursor %d", cursor)
		}
	}
}
