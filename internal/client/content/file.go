package content

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/client/readlease"
	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Info describes the contents of a file at one generation.
type Info struct {
	Size       int64
	Generation uint64
	BlockCount uint64
	// StoredBlockCount leaves out holes. For a while it can include blocks that were truncated or replaced.
	StoredBlockCount uint64
	CommitTime       time.Time
	// ResealCount is the number of newest generations that changed no plaintext.
	ResealCount uint64
	// writerSession and previousWriterGeneration are those of wire.FileState.
	writerSession, previousWriterGeneration uint64
}

// GetPlaintextGeneration returns the last generation that did more than reseal the contents.
func (c Info) GetPlaintextGeneration() uint64 { return c.Generation - c.ResealCount }

// fileState is an authenticated wire.FileState.
type fileState struct {
	Info
	edgeWriteID format.WriteID
	// edgeKeyEpoch is the epoch of the length, which is always sealed together with the edge block.
	edgeKeyEpoch uint32
}

func (s *fileState) getEdgeIndex() uint64 { return s.BlockCount - 1 }

// file is what the client remembers about a file. All of it can be recomputed.
type file struct {
	*session.File
	store  *Store
	engine *Engine
	// lastState is the newest state that this client has seen, or nil.
	lastState atomic.Pointer[fileState]
	// isShared is set while other writers seem active, so cached blocks are probably stale.
	isShared atomic.Bool
	// isReadReported is set once the file audit has, or is about to get, a request of a read since the last one of a prefetch.
	isReadReported atomic.Bool
	// lookupTime is when a reply other than that to a commit last had the state, in Unix nanoseconds.
	lookupTime atomic.Int64
	backoff    predictionBackoff
	// combinerID is the combiner that the shard leader last announced, or 0.
	combinerID atomic.Uint64
	// stalledTransfer is the last transfer under a lease that reached no storage quorum, or nil.
	stalledTransfer atomic.Pointer[blockTransfer]
	// noSpaceTime is when a write last failed with NoSpace, or nil.
	noSpaceTime atomic.Pointer[time.Time]

	ownCommitsHint fileHint[ownCommitKey, ownCommits]
	ownChangesHint fileHint[ownCommitKey, ownChanges]
}

func (f *file) getBlockKey(index uint64) blockKey {
	return blockKey{volume: f.Volume.ID, file: f.ID, index: index}
}

// decodeState authenticates a state.
func (f *file) decodeState(ctx context.Context, sealed *wire.FileState) (*fileState, error) {
	edgeWriteID, err := format.ParseID[format.WriteID](sealed.GetEdgeWriteId())
	if err != nil {
		return nil, errcode.New(errcode.Corrupt, "state of file %v: %v", f.ID, err)
	}
	state := &fileState{edgeWriteID: edgeWriteID, edgeKeyEpoch: seal.GetEpoch(sealed.SealedLength), Info: Info{
		Generation:       sealed.Generation,
		BlockCount:       sealed.BlockCount,
		StoredBlockCount: sealed.StoredBlockCount,
		CommitTime:       time.Unix(0, sealed.CommitTimeNs),
		ResealCount:      sealed.ResealCount,

		writerSession:            sealed.WriterSession,
		previousWriterGeneration: sealed.PreviousWriterGeneration,
	}}
	err = f.UseKeys(ctx, func(keys *seal.FileKeys) (err error) {
		state.Size, err = keys.OpenLength(sealed.SealedLength, sealed.BlockCount, edgeWriteID)
		return err
	})
	return state, err
}

// openState authenticates a state and remembers it.
func (f *file) openState(ctx context.Context, sealed *wire.FileState) (*fileState, error) {
	state, err := f.decodeState(ctx, sealed)
	if err != nil {
		return nil, err
	}
	if previous := f.lastState.Load(); previous == nil || previous.Generation != state.Generation {
		f.Volume.GetFile(f.ID).RecordChange() // The volume may have evicted f.File.
	}
	f.recordState(state)
	f.lookupTime.Store(time.Now().UnixNano())
	return state, nil
}

// maxForeignStateAge is how long a state that another client has committed counts as probably current.
const maxForeignStateAge = time.Second

// hasOldForeignState reports whether the client did not make the last change that it knows, and has not seen the file lately.
// A read lease may keep the state current without a lookup.
func (f *file) hasOldForeignState() bool {
	client, leases, state := f.Volume.Client, f.store.leases, f.lastState.Load()
	return state != nil && client.HasCachedMetaFeatureLevel(format.FeatureLevel3) && !client.IsOwnSession(state.writerSession) &&
		time.Since(time.Unix(0, f.lookupTime.Load())) > maxForeignStateAge && !leases.IsEnabled() && !leases.IsPinned(getLeasedObject(f.ID))
}

// recordState keeps state as lastState unless that is newer. A pin or a stale lookup can return an older state
// with a greater length, under which mayReachEdge would take a write at the end of the file for an interior one. A
// change of plaintext that this client did not commit sets isShared.
func (f *file) recordState(state *fileState) {
	for previous := f.lastState.Load(); previous == nil || previous.Generation <= state.Generation; previous = f.lastState.Load() {
		if f.lastState.CompareAndSwap(previous, state) {
			if previous != nil {
				f.isShared.Store(previous.GetPlaintextGeneration() != state.GetPlaintextGeneration())
				f.detectForeignChange(previous, state)
			}
			return
		}
	}
}

// detectForeignChange tells the backoff if another session has changed the plaintext between two states.
func (f *file) detectForeignChange(previous, state *fileState) {
	client, knownGeneration := f.Volume.Client, previous.GetPlaintextGeneration()
	if state.GetPlaintextGeneration() > knownGeneration && client.HasCachedMetaFeatureLevel(format.FeatureLevel3) &&
		(state.previousWriterGeneration > knownGeneration || !client.IsOwnSession(state.writerSession)) {
		f.backoff.recordForeignChange()
	}
}

// lookUp reads the state and parts of the map at one generation. It fills in the request's file.
func (f *file) lookUp(ctx context.Context, request *wire.LookupRequest) (*blockMap, error) {
	return f.lookUpWithMode(ctx, request, fetchNormal)
}

// lookUpWithMode applies mode to the blocks that request asks the relay for.
func (f *file) lookUpWithMode(ctx context.Context, request *wire.LookupRequest, mode fetchMode) (*blockMap, error) {
	transfer := rpc.Transfer{Direction: rpc.Download, BlockCount: countRelayedBlocks(request), IsUrgent: mode == fetchUrgent}
	request.Volume, request.File, request.Snapshot = uint64(f.Volume.ID), f.ID[:], f.Volume.SnapshotID
	if request.IsPrefetch {
		f.isReadReported.Store(false)
	}
	reply, err := session.CallWithBlocks(ctx, f.Volume.Client, transfer, f.Shard, wire.Lookup, request)
	if err != nil {
		return nil, err
	}
	if !request.IsPrefetch && !f.isReadReported.Load() {
		f.isReadReported.Store(true)
	}
	current, err := f.openMap(ctx, reply)
	if err == nil && request.Pin == nil && request.Snapshot == 0 && !request.AllowIncomplete {
		f.cacheLookup(request.Ranges, current)
		if !request.AllowStale {
			f.leaseMap(request.Ranges, current)
		}
	}
	return current, err
}

// StatContent returns the current size and generation of a file.
func (s *Store) StatContent(ctx context.Context, id format.FileID) (Info, error) {
	var leased Info
	if s.leases.View(func(view *readlease.View) (ok bool) {
		leased, ok = GetLeasedInfo(view, id)
		return ok
	}) {
		return leased, nil
	}
	current, err := s.getFile(id).lookUp(ctx, &wire.LookupRequest{})
	if err != nil {
		return Info{}, err
	}
	return current.state.Info, nil
}

// OpenState authenticates the state of a file that came with a reply about its inode, and asks for a read lease on it.
func (s *Store) OpenState(ctx context.Context, id format.FileID, sealed *wire.FileState) (Info, error) {
	state, err := s.getFile(id).openState(ctx, sealed)
	if err != nil {
		return Info{}, err
	}
	s.leases.Put(getLeasedObject(id), state.getLeasedVersion(), newStateFact(state))
	return state.Info, nil
}
