package content

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// modelBlocks spans more stripes than the fixture has placement groups.
const modelBlocks = 5 * format.StripeBlocks

// modelFile is one generation of a file, as a plain array in which a hole is zero.
type modelFile struct {
	key        FileKey
	generation uint64
	blockCount uint64
	blocks     [modelBlocks]format.WriteID
}

type modelPin struct {
	modelFile
	release *wire.UnpinRequest
}

type blockVersion struct {
	writeID format.WriteID // It is unique across files.
	block   uint64
}

// model drives a fixture with random mutations, and follows its feed as a storage server does.
type model struct {
	*fixture
	random *rand.Rand
	files  []*modelFile
	pins   []*modelPin
	// hasHoleTombstones adds long holes, and leaves each to the sweep.
	hasHoleTombstones bool

	feedCursor uint64
	// stored is false for a block version that the feed has added and removed.
	stored    map[blockVersion]bool
	fragments []*wire.FragmentRange
}

func TestModel(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for seed := range uint64(64) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := &model{fixture: newFixture(t), random: rand.New(rand.NewPCG(seed, 0)), stored: map[blockVersion]bool{}, hasHoleTombstones: seed >= 48}
			for step := range 300 {
				if step == []int{0, 0, 100, -1}[seed%4] {
					m.update((*Batch).EnableStripeRecords)
				}
				m.runStep()
				if step%25 == 0 {
					m.checkAgainstModel()
				}
			}
			m.finishSweeps()
			m.checkAgainstModel()

			for _, file := range m.files {
				m.deleteFile(file.key)
			}
			for _, pin := range m.pins {
				mustApply(m.fixture, (*Batch).Unpin, pin.release)
			}
			m.files, m.pins = nil, nil
			m.finishSweeps()
			m.checkAgainstModel()
			require.Zero(t, m.countKeys(prefixFile, prefixSweep), "records remain after everything is deleted")
		})
	}
}

// drawBlock returns a block index below limit, often next to a page, window or stripe boundary.
func (m *model) drawBlock(limit uint64) uint64 {
	block := m.random.Uint64N(limit)
	if alignment := []uint64{0, pageBlocks, format.FragmentBlocks, format.StripeBlocks}[m.random.IntN(4)]; alignment > 0 {
		block = max(block-block%alignment+m.random.Uint64N(4), 2) - 2
	}
	return min(block, limit-1)
}

// drawStart returns the first block of a short or long extent that ends at end.
func (m *model) drawStart(end uint64) uint64 {
	return end - 1 - m.random.Uint64N(min(end, []uint64{3, 100, 700, 2500}[m.random.IntN(4)]))
}

func (m *model) runStep() {
	if len(m.files) < 2 {
		key, request := m.newCreation(1 + m.drawBlock(modelBlocks/2))
		m.files = append(m.files, &modelFile{key: key})
		m.commitToModel(m.files[len(m.files)-1], request)
		return
	}
	index := m.random.IntN(len(m.files))
	file := m.files[index]
	switch choice := m.random.IntN(100); {
	case choice < 30:
		end := 1 + m.drawBlock(file.blockCount)
		request := m.newWrite(file.key, m.drawStart(end), end)
		if holeEnd := m.drawBlock(file.blockCount); choice < 5 && holeEnd > 0 {
			first := m.drawStart(holeEnd)
			request.Hole = &wire.BlockRange{FirstBlock: first, BlockCount: uint32(holeEnd - first)}
		}
		if minCount := uint64(maxImmediateTruncationBlocks + 1); m.hasHoleTombstones && choice >= 15 && file.blockCount > minCount+1 {
			count := minCount + m.drawBlock(file.blockCount-minCount)
			request.Hole = &wire.BlockRange{FirstBlock: m.drawBlock(file.blockCount - count), BlockCount: uint32(count)}
		}
		m.commitToModel(file, request)
	case choice < 45:
		end := file.blockCount + m.drawBlock(modelBlocks-file.blockCount+1)
		m.commitToModel(file, m.newEdgeWrite(file.key, m.drawStart(end), end))
	case choice < 60:
		m.commitToModel(file, m.newTruncate(file.key, 1+m.drawBlock(modelBlocks)))
	case choice < 68:
		end := 1 + m.drawBlock(modelBlocks)
		request := m.newEdgeWrite(file.key, m.drawStart(end), end)
		request.Edge.TruncatedBlockCount = 1 + m.drawBlock(end)
		m.commitToModel(file, request)
	case choice < 77 && len(m.pins) < 4:
		m.pins = append(m.pins, &modelPin{*file, m.pin(file.key, testSession)})
	case choice < 86 && len(m.pins) > 0:
		index := m.random.IntN(len(m.pins))
		mustApply(m.fixture, (*Batch).Unpin, m.pins[index].release)
		m.pins = slices.Delete(m.pins, index, index+1)
	case choice == 86:
		m.deleteFile(file.key)
		m.files = slices.Delete(m.files, index, index+1)
	case choice == 87:
		require.NoError(m, m.db.Persist())
	default:
		for _, key := range m.listSweeps() { // A small budget interleaves the sweep with commits.
			m.update(func(b *Batch) {
				e := b.editFile(key)
				e.sweep(1 + m.random.IntN(4*seekCost))
			})
		}
	}
}

// commitToModel adds a read set that may be stale, and applies the commit to both sides.
func (m *model) commitToModel(file *modelFile, request *wire.CommitRequest) {
	block, source := m.drawBlock(modelBlocks), file
	if len(m.pins) > 0 && m.random.IntN(4) == 0 {
		source = &m.pins[0].modelFile
	}
	request.ReadSet = []*wire.BlockVersion{{BlockIndex: block, WriteId: slices.Clone(source.blocks[block][:])}}
	written := request.Extents[0]
	end := written.FirstBlock + uint64(written.BlockCount)
	if !request.Create && (source.blocks[block] != file.blocks[block] || request.Edge == nil && end == file.blockCount) {
		m.requireStatus(request, wire.CommitResponse_CONFLICT)
		key, err := NewFileKey(request.Volume, request.File)
		require.NoError(m, err)
		require.Equal(m, file.blocks[block], m.readMap(key, block, block+1)[block])
		return
	}
	if request.Create {
		request.ReadSet = nil
	}
	if m.hasHoleTombstones {
		m.commitWithHoleLimit(request, 1)
	} else {
		m.commit(request)
	}
	file.generation++
	if edge := request.Edge; edge != nil {
		file.blockCount = edge.BlockCount
		if edge.TruncatedBlockCount > 0 {
			clear(file.blocks[edge.TruncatedBlockCount:])
		}
	}
	if hole := request.Hole; hole != nil {
		clear(file.blocks[hole.FirstBlock:][:hole.BlockCount])
	}
	for block := written.FirstBlock; block < end; block++ {
		file.blocks[block] = format.WriteID(written.WriteId)
	}
}

func (m *model) checkAgainstModel() {
	needed := map[blockVersion]bool{}
	for _, file := range m.files {
		m.checkLookups(file, nil, needed)
	}
	for _, pin := range m.pins {
		m.checkLookups(&pin.modelFile, pin.release.Pin, needed)
	}

	m.followFeed()
	referenced := maps.Clone(m.stored)
	maps.DeleteFunc(referenced, func(_ blockVersion, isStored bool) bool { return !isStored })
	for version := range needed {
		if !referenced[version] {
			m.Fatalf("the feed lacks or has removed %v, which is live or pinned", version)
		}
	}
	if len(m.listSweeps()) == 0 {
		require.Equal(m, len(needed), len(referenced), "the feed has not removed every unreferenced block")
	}
	require.EqualValues(m, len(referenced), view(m.fixture, GetReferencedBlocks))
	require.True(m, maps.Equal(referenced, m.listGroups()), "the listing differs from the feed")

	for range 50 {
		fragment := m.fragments[m.random.IntN(len(m.fragments))]
		bitmap := mustQuery(m.fixture, m.ResolveFragment, &wire.ResolveFragmentsRequest_Fragment{Range: fragment}).Referenced
		for i, version := range m.expandRange(fragment) {
			if actual := bitmap[i/8]>>(i%8)&1 == 1; actual != referenced[version] {
				m.Fatalf("resolution of %v is %t, but the feed says otherwise", version, actual)
			}
		}
	}
}

// checkLookups compares a full and a short lookup with file, and adds its blocks to needed.
func (m *model) checkLookups(file *modelFile, pin *wire.PinID, needed map[blockVersion]bool) {
	shortEnd := 1 + m.drawBlock(modelBlocks)
	for _, blocks := range [][2]uint64{{0, modelBlocks}, {m.drawStart(shortEnd), shortEnd}} {
		first, end := blocks[0], blocks[1]
		response := mustQuery(m.fixture, m.Lookup, newLookup(file.key, pin, first, end))
		require.Equal(m, file.generation, response.State.Generation)
		require.Equal(m, file.blockCount, response.State.BlockCount)
		require.Equal(m, file.blocks[file.blockCount-1][:], response.State.EdgeWriteId)

		var actual [modelBlocks]format.WriteID
		validator := rangeValidator{end: first}
		for _, e := range response.Extents {
			require.NoError(m, validator.addRange(e.FirstBlock, e.BlockCount))
			for block := e.FirstBlock; block < validator.end; block++ {
				actual[block] = format.WriteID(e.WriteId)
				needed[blockVersion{actual[block], block}] = true
			}
		}
		require.LessOrEqual(m, validator.end, end)
		require.True(m, slices.Equal(file.blocks[first:end], actual[first:end]), "blocks %v of generation %d differ", blocks, file.generation)
	}
}

func (m *model) expandRange(blocks *wire.FragmentRange) []blockVersion {
	require.LessOrEqual(m, blocks.FirstBlock%format.FragmentBlocks+uint64(blocks.BlockCount), uint64(format.FragmentBlocks))
	versions := make([]blockVersion, blocks.BlockCount)
	for i := range versions {
		versions[i] = blockVersion{format.WriteID(blocks.WriteId), blocks.FirstBlock + uint64(i)}
	}
	return versions
}

func (m *model) followFeed() {
	for more := true; more; {
		response := m.readChanges(m.feedCursor)
		m.feedCursor, more = response.Cursor, response.More
		for _, change := range response.Changes {
			isAdded := change.Kind == wire.Change_ADDED
			if isAdded {
				m.fragments = append(m.fragments, change.Range)
			}
			for _, version := range m.expandRange(change.Range) {
				if isStored, wasAdded := m.stored[version]; isAdded && wasAdded || !isAdded && !isStored {
					m.Fatalf("the feed reports %v as %v twice or out of order", version, change.Kind)
				}
				m.stored[version] = isAdded
			}
		}
	}
}

func (m *model) listGroups() map[blockVersion]bool {
	listed := map[blockVersion]bool{}
	for group := range m.PlacementGroupCount {
		var previousWindow []byte
		for request := (&wire.ListGroupRequest{Group: group}); request != nil; {
			response := m.listGroup(request)
			for _, blocks := range response.Ranges {
				require.Equal(m, group, format.GetPlacementGroup(format.FileID(blocks.File), blocks.FirstBlock, m.PlacementGroupCount))
				window := makePageKey(group, FileKey{File: format.FileID(blocks.File)}, blocks.FirstBlock/format.FragmentBlocks)
				require.LessOrEqual(m, previousWindow, window, "the listing is not ordered by window")
				previousWindow = window
				for _, version := range m.expandRange(blocks) {
					listed[version] = true
				}
			}
			if request.PageToken = response.NextPageToken; request.PageToken == nil {
				request = nil
			}
		}
	}
	return listed
}
