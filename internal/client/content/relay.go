package content

import (
	"context"
	"sync"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/replica"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// defaultDistantRoundTrip is the round-trip time from which a saved round trip outweighs the relay's load.
// It is above the shortest round trip that a client sees on a saturated local network (journal/packets.md).
const defaultDistantRoundTrip = 2 * timing.WANRoundTrip

// getRelayMode asks for the relay if the client is distant. It goes by the shortest round trip, because overload
// lengthens the others.
func (e *Engine) getRelayMode() wire.RelayMode {
	if !e.client.HasRelay() || e.client.Meta().GetShortestRoundTrip() < e.distantRoundTrip {
		return wire.RelayMode_RELAY_NONE
	}
	return wire.RelayMode_RELAY_BLOCKS
}

// shouldRelay reports whether a commit carries its blocks to the leader. A nearby combiner's batch does
// while its own transfers are slow, because other clients wait for it.
func (t *transaction) shouldRelay(request *wire.CommitRequest, blockCount int) bool {
	engine := t.file.engine
	return engine.client.HasRelay() && blockCount > 0 && blockCount <= format.MaxRelayBlocks && !t.hasRelayFailed &&
		(engine.getRelayMode() != wire.RelayMode_RELAY_NONE || len(request.Combined) > 0 && engine.client.Storage().IsCongested())
}

// mayRequireRelay reports whether a relay that has failed gets a second attempt if the client reaches no storage quorum.
// The holder of a lease gives that up instead.
func (t *transaction) mayRequireRelay(blockCount int) bool {
	engine := t.file.engine
	return t.hasRelayFailed && !t.hasRequiredRelay && t.lease == nil && blockCount > 0 && blockCount <= format.MaxRelayBlocks &&
		engine.getRelayMode() != wire.RelayMode_RELAY_NONE && engine.client.HasCachedMetaFeatureLevel(format.FeatureLevel3)
}

// putOrRequireRelay puts the blocks, unless their servers turn out to be unreachable. It then attaches them to the commit.
func (t *transaction) putOrRequireRelay(ctx context.Context, transfer *upload) error {
	storage, blocks := t.file.engine.client.Storage(), replica.NewUpload(transfer.commit).Puts[0].Range
	putContext, cancel := context.WithCancel(ctx)
	var probe sync.WaitGroup
	var isCutOff bool
	probe.Go(func() {
		if isCutOff = !storage.ProbeQuorum(putContext, blocks) && putContext.Err() == nil && storage.IsCutOff(putContext, blocks); isCutOff {
			cancel()
		}
	})
	err := transfer.putBlocks(putContext)
	cancel()
	if probe.Wait(); err == nil || !isCutOff {
		return err
	}
	t.hasRequiredRelay, transfer.commit.Extents = true, nil // Sealing again needs new write IDs.
	transfer.assignExtents()
	transfer.attachBlocks()
	transfer.commit.Relay = wire.RelayMode_RELAY_REQUIRED
	return nil
}

// requestBlocks asks for the blocks of a lookup's ranges to come with its reply, unless they are cached.
// That loads a metadata server to save a round trip, so only a distant client does it.
func (f *file) requestBlocks(request *wire.LookupRequest) {
	engine, ranges := f.engine, request.Ranges
	if engine.getRelayMode() == wire.RelayMode_RELAY_NONE {
		return
	}
	if state := f.lastState.Load(); state != nil && len(ranges) == 1 && ranges[0].BlockCount > maxCachedBlocks && ranges[0].FirstBlock < state.BlockCount {
		// Programs read small files into large buffers.
		first := ranges[0].FirstBlock
		ranges = []*wire.BlockRange{{FirstBlock: first, BlockCount: uint32(min(uint64(ranges[0].BlockCount), state.BlockCount-first))}}
	}
	var blockCount uint64
	for _, blocks := range ranges {
		blockCount += uint64(blocks.BlockCount)
	}
	if blockCount == 0 || blockCount > maxCachedBlocks {
		return
	}
	request.Relay = wire.RelayMode_RELAY_BLOCKS
	for _, blocks := range ranges {
		for index := range uint64(blocks.BlockCount) {
			if writeID, ok := engine.blocks.peekVersion(f.getBlockKey(blocks.FirstBlock + index)); ok {
				request.Cached = append(request.Cached, &wire.BlockVersion{BlockIndex: blocks.FirstBlock + index, WriteId: writeID[:]})
			}
		}
	}
}

// countRelayedBlocks estimates the blocks in the reply to a lookup.
func countRelayedBlocks(request *wire.LookupRequest) (blockCount int) {
	if request.Relay == wire.RelayMode_RELAY_NONE {
		return 0
	}
	for _, blocks := range request.Ranges {
		blockCount += int(blocks.BlockCount)
	}
	return max(min(blockCount, maxCachedBlocks)-len(request.Cached), 0)
}

// transferCommit sends a commit, in the client's window if it carries blocks.
func (f *file) transferCommit(ctx context.Context, request *wire.CommitRequest) (*wire.CommitResponse, error) {
	transfer := rpc.Transfer{Direction: rpc.Upload, BlockCount: len(request.SealedBlocks) / format.SealedBlockSize, IsUrgent: request.Lease != 0}
	return session.CallWithBlocks(ctx, f.Volume.Client, transfer, f.Shard, wire.Commit, request)
}

// cacheRelayedBlocks decrypts the blocks that came with a map into the cache. One that fails
// authentication is dropped, so it is read from the replicas, which finds and reports the bad copy.
func (f *file) cacheRelayedBlocks(current *blockMap, reply *wire.LookupResponse) {
	var buffers blockBuffers
	defer buffers.release()
	for _, sealed := range reply.Blocks {
		version, plaintext := current.getVersion(sealed.BlockIndex), buffers.acquireBuffer()
		if version.openBlock(f.GetKeys(), plaintext, sealed.Data, sealed.BlockIndex) == nil {
			f.engine.blocks.setBlock(f.getBlockKey(sealed.BlockIndex), version.writeID, plaintext)
		}
	}
}
