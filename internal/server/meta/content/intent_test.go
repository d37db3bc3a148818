package content

import (
	"errors"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

const intentFileBlocks = 150

// intentModel draws each intent's verdict when it is logged, and so knows the map at every generation. The shard
// learns a verdict only when a request is blocked.
type intentModel struct {
	*fixture
	key      FileKey
	blocks   map[uint64]format.WriteID
	verdicts map[format.WriteID]*wire.Verdict
}

func (m *intentModel) retryBlocked(t *testing.T, attempt func() error) {
	err := attempt()
	if blocked, found := errors.AsType[*BlockedError](err); found {
		request := &wire.ResolveIntentsRequest{Volume: uint64(m.key.Volume)}
		for _, intent := range blocked.Intents {
			request.Verdicts = append(request.Verdicts, m.verdicts[format.WriteID(intent.Extent.WriteId)])
		}
		mustApply(m.fixture, (*Batch).ResolveIntents, request)
		err = attempt()
	}
	require.NoError(t, err)
}

func (m *intentModel) applyCommit(t *testing.T, request *wire.CommitRequest, isCommitted bool) {
	m.retryBlocked(t, func() error {
		_, err := apply(m.fixture, (*Batch).Commit, request)
		return err
	})
	written := request.Extents[0]
	m.verdicts[format.WriteID(written.WriteId)] = &wire.Verdict{File: request.File, FirstBlock: written.FirstBlock, WriteId: written.WriteId, IsCommitted: isCommitted}
	if cut := request.Edge.GetCutBlockCount(); cut > 0 {
		maps.DeleteFunc(m.blocks, func(block uint64, _ format.WriteID) bool { return block >= cut })
	}
	if isCommitted {
		maps.Copy(m.blocks, expandExtents(request.Extents))
	}
}

func (m *intentModel) requireMap(t *testing.T, pin *wire.PinID, blocks map[uint64]format.WriteID, first, end uint64) {
	expected := maps.Clone(blocks)
	maps.DeleteFunc(expected, func(block uint64, _ format.WriteID) bool { return block < first || block >= end })
	request := newLookup(m.key, pin, first, end)
	if writeID, found := blocks[first]; found {
		request.ConfirmedWriteIds = [][]byte{writeID[:]}
	}
	m.retryBlocked(t, func() error {
		response, err := query(m.fixture, m.Lookup, request)
		if err == nil {
			require.Equal(t, expected, expandExtents(response.Extents))
		}
		return err
	})
}

func TestLateVerdictsGiveTheMapsOfOrdinaryCommits(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 0))
	m := &intentModel{fixture: f, key: f.createFile(intentFileBlocks), verdicts: map[format.WriteID]*wire.Verdict{}}
	m.blocks = f.readMap(m.key, 0, intentFileBlocks)
	pinnedMaps := map[*wire.UnpinRequest]map[uint64]format.WriteID{}
	for range 3000 {
		first := random.Uint64N(intentFileBlocks - 10)
		switch end, action := first+1+random.Uint64N(8), random.IntN(40); {
		case action == 0:
			m.applyCommit(t, f.newTruncate(m.key, end), true)
			// A cut of this length is a mask.
			m.applyCommit(t, f.newEdgeWrite(m.key, 2*maxImmediateCutBlocks, 2*maxImmediateCutBlocks+1), true)
		case action == 1:
			f.finishSweeps()
		case action == 2:
			pinnedMaps[f.pin(m.key, 2)] = maps.Clone(m.blocks)
		case action < 10:
			m.requireMap(t, nil, m.blocks, first, end)
		default:
			request := f.newWrite(m.key, first, end)
			request.IsIntent = action > 15
			m.applyCommit(t, request, action < 32)
		}
	}
	f.deleteFile(m.key)
	require.NotNil(t, f.getState(m.key), "the deletion did not wait for the intents")
	m.retryBlocked(t, func() error {
		return view(f, func(reader kv.Reader) error {
			return f.CheckRange(reader, m.key, &wire.BlockRange{BlockCount: intentFileBlocks})
		})
	})
	require.Nil(t, f.getState(m.key))
	for pin, blocks := range pinnedMaps {
		f.finishSweeps()
		m.requireMap(t, pin.Pin, blocks, 0, intentFileBlocks)
		mustApply(f, (*Batch).Unpin, pin)
	}
	f.finishSweeps()
	mustApply(f, (*Batch).DropIntentTables, &wire.SweepCommand{FileKeys: [][]byte{m.key.Encode()}})
	require.Zero(t, view(f, GetReferencedBlocks))
	require.Zero(t, f.countKeys(prefixFile, prefixSweep)+f.countKeys(prefixIntentTable, prefixIntent))
}
