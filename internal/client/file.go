package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// ContentInfo describes the contents of a file at one generation.
type ContentInfo struct {
	Size       int64
	Generation uint64
	BlockCount uint64
	// StoredBlockCount leaves out holes. For a while it can include blocks that were truncated or replaced.
	StoredBlockCount uint64
	CommitTime       time.Time
	// resealCount is the number of newest generations that changed no plaintext.
	resealCount uint64
}

// GetPlaintextGeneration returns the last generation that did more than reseal the contents.
func (c ContentInfo) GetPlaintextGeneration() uint64 { return c.Generation - c.resealCount }

// fileState is an authenticated wire.FileState.
type fileState struct {
	ContentInfo
	edgeWriteID format.WriteID
	// edgeKeyEpoch is the epoch of the length, which is always sealed together with the edge block.
	edgeKeyEpoch uint32
}

func (s *fileState) getEdgeIndex() uint64 { return s.BlockCount - 1 }

// file is what the client remembers about a file. All of it can be recomputed.
type file struct {
	volume *Volume
	id     format.FileID
	shard  uint32
	keys   atomic.Pointer[fileKeys]
	// lastState is the newest state that this client has seen, or nil.
	lastState atomic.Pointer[fileState]
	// isShared is set while other writers seem active, so cached blocks are probably stale.
	isShared atomic.Bool
	// combinerID is the combiner that the shard leader last announced, or 0.
	combinerID atomic.Uint64
	// noSpaceTime is when a write last failed with NoSpace, or nil.
	noSpaceTime atomic.Pointer[time.Time]
	// changeCount counts the generations of other clients that this client has come across.
	// checkedChangeCount is one more than its value before the last CheckLocks that asked the shard.
	changeCount, checkedChangeCount atomic.Uint64
}

func (f *file) getBlockKey(index uint64) blockKey {
	return blockKey{volume: f.volume.id, file: f.id, index: index}
}

// openState authenticates a state and remembers it.
func (f *file) openState(ctx context.Context, sealed *wire.FileState) (*fileState, error) {
	edgeWriteID, err := format.ParseID[format.WriteID](sealed.GetEdgeWriteId())
	if err != nil {
		return nil, errcode.New(errcode.Corrupt, "state of file %v: %v", f.id, err)
	}
	state := &fileState{edgeWriteID: edgeWriteID, edgeKeyEpoch: seal.GetEpoch(sealed.SealedLength), ContentInfo: ContentInfo{
		Generation:       sealed.Generation,
		BlockCount:       sealed.BlockCount,
		StoredBlockCount: sealed.StoredBlockCount,
		CommitTime:       time.Unix(0, sealed.CommitTimeNs),
		resealCount:      sealed.ResealCount,
	}}
	err = f.useKeys(ctx, func(keys *seal.FileKeys) (err error) {
		state.Size, err = keys.OpenLength(sealed.SealedLength, sealed.BlockCount, edgeWriteID)
		return err
	})
	if err != nil {
		return nil, err
	}
	if previous := f.lastState.Load(); previous == nil || previous.Generation != state.Generation {
		f.changeCount.Add(1)
	}
	f.recordState(state)
	return state, nil
}

// recordState ignores the older state of a pin or a stale lookup. Its length would make mayReachEdge take a
// write at the end of the file for an interior one.
func (f *file) recordState(state *fileState) {
	for previous := f.lastState.Load(); previous == nil || previous.Generation <= state.Generation; previous = f.lastState.Load() {
		if f.lastState.CompareAndSwap(previous, state) {
			if previous != nil {
				f.isShared.Store(previous.GetPlaintextGeneration() != state.GetPlaintextGeneration())
			}
			return
		}
	}
}

// lookUp reads the state and parts of the map at one generation. It fills in the request's file.
func (f *file) lookUp(ctx context.Context, request *wire.LookupRequest) (*blockMap, error) {
	request.Volume, request.File, request.Snapshot = uint64(f.volume.id), f.id[:], f.volume.snapshotID
	reply, err := callGroup(ctx, f.volume.client, f.shard, wire.Lookup, request)
	if err != nil {
		return nil, err
	}
	current, err := f.openMap(ctx, reply)
	if err == nil && request.Pin == nil && request.Snapshot == 0 {
		f.cacheLookup(request.Ranges, current)
	}
	return current, err
}

// StatContent returns the current size and generation of a file.
func (v *Volume) StatContent(ctx context.Context, id format.FileID) (ContentInfo, error) {
	current, err := v.getFile(id).lookUp(ctx, &wire.LookupRequest{})
	if err != nil {
		return ContentInfo{}, err
	}
	return current.state.ContentInfo, nil
}

func (v *Volume) openState(ctx context.Context, id format.FileID, sealed *wire.FileState) (ContentInfo, error) {
	state, err := v.getFile(id).openState(ctx, sealed)
	if err != nil {
		return ContentInfo{}, err
	}
	return state.ContentInfo, nil
}
