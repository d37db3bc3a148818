package content

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// TestReusedWriteIDRetiresNoReadableBlock commits old write IDs again among writes, truncations, pins and sweeps.
// The feed must never tell storage servers to delete a block version that the file or a pin still has.
func TestReusedWriteIDRetiresNoReadableBlock(t *testing.T) {
	const blockCount = 3 * format.StripeBlocks
	type version struct {
		block   uint64
		writeID format.WriteID
	}
	for seed := range uint64(6) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		if seed%2 == 0 {
			f.update(func(b *Batch) { b.EnableStripeRecords() })
		}
		key := f.createFile(blockCount)
		var extents []*wire.Extent
		var pins []*wire.UnpinRequest
		var cursor uint64
		isStored, refusalCount := map[version]bool{}, 0
		for step := range 120 {
			first := random.Uint64N(blockCount - 600)
			request := f.newEdgeWrite(key, first, first+1+random.Uint64N(599))
			isReused := false
			switch choice := random.IntN(10); {
			case choice < 4 && len(extents) > 0:
				old := extents[len(extents)-1-random.IntN(min(len(extents), 6))]
				first = old.FirstBlock + random.Uint64N(uint64(old.BlockCount))
				request = f.newEdgeWrite(key, first, first+1)
				request.Extents[0].WriteId, isReused = old.WriteId, true
			case choice == 4:
				request = f.newTruncate(key, first+1)
			case choice == 5 && len(pins) < 3:
				pins = append(pins, f.pin(key, testSession))
			case choice == 6 && len(pins) > 0:
				mustApply(f, (*Batch).Unpin, pins[0])
				pins = pins[1:]
			case choice == 7:
				f.finishSweeps()
			}
			if request.Edge.TruncatedBlockCount == 0 && request.Edge.BlockCount < f.getState(key).BlockCount {
				request.Edge = nil
			}
			request.Operation, request.RefuseReusedWriteIds = f.newOperation(testSession), isReused || step >= 10*int(seed)
			request.ListFingerprints = step >= 15*(int(seed)-2)
			if _, err := apply(f, (*Batch).Commit, request); err == nil {
				extents = append(extents, request.Extents[0])
			} else if errcode.GetCode(err) != errcode.Overloaded {
				require.ErrorContains(t, err, "already referenced")
				refusalCount++
			}

			changes := f.readChanges(cursor)
			require.False(t, changes.More || changes.Trimmed)
			cursor = changes.Cursor
			for _, change := range changes.Changes {
				for index := range uint64(change.Range.BlockCount) {
					isStored[version{change.Range.FirstBlock + index, format.WriteID(change.Range.WriteId)}] = change.Kind == wire.Change_ADDED
				}
			}
			for _, pin := range append([]*wire.UnpinRequest{{}}, pins...) {
				for block, writeID := range expandExtents(mustQuery(f, f.Lookup, newLookup(key, pin.Pin, 0, blockCount)).Extents) {
					if !isStored[version{block, writeID}] {
						t.Fatalf("seed %d: block %d of pin %v was reported for deletion", seed, block, pin.Pin)
					}
				}
			}
		}
		require.NotZero(t, refusalCount)
		for _, pin := range pins {
			mustApply(f, (*Batch).Unpin, pin)
		}
		f.finishSweeps()
		require.Zero(t, f.countKeys(prefixFingerprints, prefixRetainedIndex))
	}
}

func TestRetainedWriteIDIsRefusedWithAndWithoutIndex(t *testing.T) {
	f := newFixture(t)
	key := f.createFile(200)
	var versions []*wire.BlockVersion
	for _, isMarked := range []bool{false, true, false} {
		f.pin(key, testSession)
		versions = append(versions, f.readVersion(key, 70))
		request := f.newWrite(key, 66, 130)
		request.RefuseReusedWriteIds = isMarked
		f.commit(request)
	}
	require.Equal(t, 4, f.countKeys(prefixRetainedIndex, prefixRetainedIndex))
	for _, version := range versions {
		request := f.newWrite(key, 70, 71)
		request.Extents[0].WriteId, request.RefuseReusedWriteIds = version.WriteId, true
		f.requireFailure(request, errcode.InvalidArgument)
	}
}

func TestUnmarkedCommitMayReuseWriteID(t *testing.T) {
	f := newFixture(t)
	key := f.createFile(4)
	request := f.newWrite(key, 0, 1)
	request.Extents[0].WriteId, request.RefuseReusedWriteIds = f.readVersion(key, 0).WriteId, true
	f.requireFailure(request, errcode.InvalidArgument)
	// Replicas of the previous release apply it, so every replica must.
	request.RefuseReusedWriteIds = false
	f.commit(request)
}
