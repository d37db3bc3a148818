// Package relay moves a few sealed blocks between a client and the storage servers, as part of the
// client's request to a metadata server.
//
// A distant client saves a round trip on each read and each commit, and uploads a block once instead
// of three times. The metadata servers are few, so nearby clients use the relay only for the batches of
// a contended file, and only while their own transfers are slow.
//
// The relay is optional. Whatever it fails to do in time, the client does by itself. It holds no
// key, and the client authenticates every block.
package relay

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/replica"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// fetchTimeout and storeTimeout bound the delay that a metadata server without a route to storage
	// causes before the client tries its own. They grow while the storage servers are congested, because
	// the client would only repeat the work.
	fetchTimeout = 2 * timing.Tick
	storeTimeout = 5 * timing.Tick
	// requiredStoreTimeout applies to a client that has no route of its own.
	requiredStoreTimeout = timing.CallTimeout / 3
	// edgeCacheSize is the number of recently committed edge blocks that are kept for the next append.
	edgeCacheSize = 4096
)

var errDisabled = errcode.New(errcode.Unavailable, "the relay is off")

type blockKey struct {
	volume  uint64
	file    format.FileID
	writeID format.WriteID
	index   uint64
}

// Relay is the relay of one metadata server.
type Relay struct {
	meta       *metaclient.Client
	storage    *replica.Client
	isDisabled bool
	edges      *lru.Cache[blockKey, []byte]
	// hasFailed is set if the last transfer failed.
	hasFailed atomic.Bool
}

// New returns a Relay. If isDisabled is set, it moves no blocks for clients.
func New(pool *rpc.Pool, metaAddresses []string, isDisabled bool) *Relay {
	pool.EnableBatching(rpc.RoleStorage)
	r := &Relay{isDisabled: isDisabled, meta: metaclient.New(pool, metaAddresses)}
	r.storage = replica.New(pool, r.meta)
	r.edges, _ = lru.New[blockKey, []byte](edgeCacheSize) // It fails only for a size below 1.
	return r
}

// NotePlacementEpoch tells the relay that a placement map of this epoch exists.
func (r *Relay) NotePlacementEpoch(epoch uint64) { r.meta.NotePlacementEpoch(epoch) }

// Fetch returns the sealed blocks that a map names, but for those in cached, or nothing if they are too
// many. withEdge adds the edge block. The map comes from this server's own shard.
func (r *Relay) Fetch(ctx context.Context, volume uint64, file []byte, current *wire.LookupResponse, cached []*wire.BlockVersion, withEdge bool) ([]*wire.SealedBlock, error) {
	if r.isDisabled {
		return nil, errDisabled
	}
	var blocks []*wire.SealedBlock
	var missing []*wire.FragmentRange
	var missingBlocks []*wire.SealedBlock
	for index, writeID := range listBlocks(current, withEdge) {
		if len(blocks) == format.MaxRelayBlocks {
			return nil, nil
		}
		if slices.ContainsFunc(cached, func(v *wire.BlockVersion) bool { return v.BlockIndex == index && bytes.Equal(v.WriteId, writeID) }) {
			continue
		}
		block := &wire.SealedBlock{BlockIndex: index}
		blocks = append(blocks, block)
		if index == current.State.BlockCount-1 {
			block.Data, _ = r.edges.Get(blockKey{volume, format.FileID(file), format.WriteID(writeID), index})
		}
		if block.Data == nil {
			missingBlocks = append(missingBlocks, block)
			missing = append(missing, &wire.FragmentRange{Volume: volume, File: file, WriteId: writeID, FirstBlock: index, BlockCount: 1})
		}
	}
	if len(missing) == 0 {
		return blocks, nil
	}
	ctx, cancel := context.WithTimeout(ctx, max(fetchTimeout, r.storage.GetSlowThreshold()))
	defer cancel()
	var tasks []func() error
	for start, end := 0, 1; start < len(missing); start, end = end, end+1 {
		for end < len(missing) && missing[end].FirstBlock/format.StripeBlocks == missing[start].FirstBlock/format.StripeBlocks {
			end++
		}
		tasks = append(tasks, func() error {
			return r.storage.Get(ctx, &wire.GetRequest{Ranges: mergeRanges(missing[start:end])}, func(sealed []byte) error {
				for position, block := range missingBlocks[start:end] {
					block.Data = sealed[position*format.SealedBlockSize:][:format.SealedBlockSize]
				}
				return nil
			})
		})
	}
	if err := r.runTransfer(ctx, missing[0], tasks); err != nil {
		return nil, err
	}
	return blocks, nil
}

// listBlocks yields the ascending index and the write ID of each mapped block.
func listBlocks(current *wire.LookupResponse, withEdge bool) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		var end uint64
		for _, extent := range current.Extents {
			end = extent.FirstBlock + uint64(extent.BlockCount)
			for index := extent.FirstBlock; index < end; index++ {
				if !yield(index, extent.WriteId) {
					return
				}
			}
		}
		if state := current.State; withEdge && end < state.BlockCount {
			yield(state.BlockCount-1, state.EdgeWriteId)
		}
	}
}

// mergeRanges joins consecutive blocks of one fragment.
func mergeRanges(ranges []*wire.FragmentRange) []*wire.FragmentRange {
	merged := ranges[:1]
	for _, next := range ranges[1:] {
		last := merged[len(merged)-1]
		if next.FirstBlock == last.FirstBlock+uint64(last.BlockCount) && next.FirstBlock%format.FragmentBlocks != 0 && bytes.Equal(next.WriteId, last.WriteId) {
			last.BlockCount++
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// ValidateBlocks checks that a valid commit carries exactly the blocks of its extents, or none if it
// does not ask for the relay.
func ValidateBlocks(request *wire.CommitRequest) error {
	if request.Relay == wire.RelayMode_RELAY_NONE {
		if len(request.SealedBlocks) > 0 {
			return errcode.New(errcode.InvalidArgument, "commit carries %d bytes of blocks, but relay is not set", len(request.SealedBlocks))
		}
		return nil
	}
	var blockCount uint64
	for _, extent := range request.Extents {
		blockCount += uint64(extent.BlockCount)
	}
	if blockCount == 0 || blockCount > format.MaxRelayBlocks || uint64(len(request.SealedBlocks)) != blockCount*format.SealedBlockSize {
		return errcode.New(errcode.InvalidArgument, "commit of %d blocks carries %d bytes, expected %d for each of 1 to %d blocks",
			blockCount, len(request.SealedBlocks), format.SealedBlockSize, format.MaxRelayBlocks)
	}
	return nil
}

// Store puts the blocks that a commit carries on storage quorums. It then removes them from the commit
// and sets the extents' placement epochs, as a client that had put them would have.
func (r *Relay) Store(request *wire.CommitRequest) error {
	if r.isDisabled {
		return errDisabled
	}
	upload := replica.NewUpload(request)
	timeout := r.getStoreTimeout(upload.Puts)
	if request.Relay == wire.RelayMode_RELAY_REQUIRED {
		timeout = max(timeout, requiredStoreTimeout)
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	tasks := make([]func() error, len(upload.Puts))
	for index, put := range upload.Puts {
		tasks[index] = func() error {
			_, err := r.storage.Put(ctx, put)
			return err
		}
	}
	if err := r.runTransfer(ctx, upload.Puts[0].Range, tasks); err != nil {
		return err
	}
	upload.RecordPlacement()
	if edge := request.Edge; edge != nil {
		key := blockKey{request.Volume, format.FileID(request.File), format.WriteID(request.Extents[len(request.Extents)-1].WriteId), edge.BlockCount - 1}
		r.edges.Add(key, bytes.Clone(request.SealedBlocks[len(request.SealedBlocks)-format.SealedBlockSize:]))
	}
	request.SealedBlocks = nil
	return nil
}

// getStoreTimeout does not extend storeTimeout behind a faulty link. The quorum then needs both other servers, so one
// slow disk looks like congestion, although the client can have a fast quorum.
func (r *Relay) getStoreTimeout(puts []*wire.PutRequest) time.Duration {
	hasFaultyLink := func(put *wire.PutRequest) bool { return r.storage.HasFaultyLink(put.Range, storeTimeout) }
	if threshold := r.storage.GetSlowThreshold(); threshold > storeTimeout && !slices.ContainsFunc(puts, hasFaultyLink) {
		return threshold
	}
	return storeTimeout
}

// runTransfer fails at once while this server is cut off from the storage servers of firstRange. Otherwise
// each combiner of a contended file would wait for the timeout in turn.
func (r *Relay) runTransfer(ctx context.Context, firstRange *wire.FragmentRange, tasks []func() error) error {
	hadFailed := r.hasFailed.Load()
	if hadFailed && r.storage.IsCutOff(ctx, firstRange) {
		return errcode.New(errcode.Unavailable, "the relay cannot reach the storage servers")
	}
	err := runTasks(tasks)
	if hasFailed := err != nil; hasFailed != hadFailed {
		r.hasFailed.Store(hasFailed)
	}
	return err
}

// runTasks runs one or more tasks in parallel, the first on the calling goroutine.
func runTasks(tasks []func() error) error {
	var group errgroup.Group
	for _, task := range tasks[1:] {
		group.Go(task)
	}
	err := tasks[0]()
	if groupErr := group.Wait(); err == nil {
		return groupErr
	}
	return err
}
