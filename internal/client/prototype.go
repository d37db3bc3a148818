package client

import (
	"context"
	"crypto/hmac"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/wire"
)

// PROTOTYPE lists the designs in use; without it the client relays.
var (
	// usesFanOut keeps blocks away from the relay, except for combined batches.
	usesFanOut = hasPrototype("fanout") || usesCoordinator || usesParallelFetch
	// usesCoordinator sends blocks and commit to one storage replica.
	usesCoordinator = hasPrototype("coordinator")
	// usesParallelFetch reads the newest stored blocks during each lookup.
	usesParallelFetch = hasPrototype("parallel") || usesSpeculation
	// usesSpeculation also skips the lookup of a write's base.
	usesSpeculation = hasPrototype("speculative")
	// usesCompareAndSwap replaces the queue by retries with backoff.
	usesCompareAndSwap = hasPrototype("cas")

	batchIntervalMicros, _ = strconv.Atoi(os.Getenv("PROTOTYPE_BATCH_US"))
)

func hasPrototype(name string) bool {
	return slices.Contains(strings.Split(os.Getenv("PROTOTYPE"), "+"), name)
}

// locateBlock returns the addresses of a block's replicas, and the placement epoch.
func (f *file) locateBlock(ctx context.Context, index uint64) (addresses []string, epoch uint64, err error) {
	cluster, err := f.volume.client.meta.GetCluster(ctx)
	if err != nil {
		return nil, 0, err
	}
	placement := cluster.Placement
	for _, server := range placement.Groups[format.GetPlacementGroup(f.id, index, uint32(len(placement.Groups)))].Servers {
		addresses = append(addresses, placement.Servers[server].Address)
	}
	return addresses, placement.Epoch, nil
}

// selectReplica is stable for a file, so that a client needs few connections.
func (f *file) selectReplica(addresses []string) string {
	return addresses[int(f.id[3])%len(addresses)]
}

func (t *transaction) canCoordinate(request *wire.CommitRequest, blockCount int) bool {
	if !usesCoordinator || len(request.Combined) > 0 || blockCount == 0 || blockCount > format.StripeBlocks || t.hasCoordinatorFailed {
		return false
	}
	last := request.Extents[len(request.Extents)-1]
	return request.Extents[0].FirstBlock/format.StripeBlocks == (last.FirstBlock+uint64(last.BlockCount)-1)/format.StripeBlocks
}

// coordinateCommit returns errUploadObsolete after any failure, and the next attempt fans out.
func (t *transaction) coordinateCommit(ctx context.Context, request *wire.CommitRequest) (*wire.CommitResponse, error) {
	client := t.file.volume.client
	key := client.forwardingKey
	addresses, epoch, err := t.file.locateBlock(ctx, request.Extents[0].FirstBlock)
	if err != nil {
		return nil, err
	}
	if err := t.operation.markSent(ctx); err != nil {
		return nil, err
	}
	for _, written := range request.Extents {
		written.PlacementEpoch = epoch
	}
	sealedBlocks := request.SealedBlocks
	request.SealedBlocks = nil
	signed := &wire.SignedCommit{ClientName: key.Name, IsMember: key.IsMember, Commit: wire.MustMarshal(request),
		FragmentDigests: wire.GetFragmentDigests(wire.SplitFragments(request, sealedBlocks))}
	signed.Mac = wire.ComputeMAC(key.Key, "commit", signed.Commit, signed.FragmentDigests)
	ctx, cancel := client.withTimeout(ctx)
	defer cancel()
	start := time.Now()
	verdict, err := wire.Coordinate.Call(ctx, client.pool, t.file.selectReplica(addresses),
		&wire.CoordinateRequest{Signed: signed, SealedBlocks: sealedBlocks, BatchIntervalUs: uint32(batchIntervalMicros)})
	client.commitDuration.Store(int64(time.Since(start)))
	if err != nil || !hmac.Equal(verdict.Mac, wire.ComputeMAC(key.Key, "verdict", signed.Mac, verdict.Response)) {
		t.hasCoordinatorFailed = true
		return nil, errUploadObsolete
	}
	response := new(wire.CommitResponse)
	return response, response.UnmarshalVTUnsafe(verdict.Response)
}

// cacheNewest caches the newest stored version of the uncached blocks among indices. It may be
// uncommitted. A read uses it only if the map names its write ID, and a commit only if its read set holds.
func (f *file) cacheNewest(ctx context.Context, indices []uint64) {
	client := f.volume.client
	addresses, _, err := f.locateBlock(ctx, indices[0])
	if err != nil {
		return
	}
	ctx, cancel := client.withTimeout(ctx)
	defer cancel()
	reply, err := wire.GetNewest.Call(ctx, client.pool, f.selectReplica(addresses), &wire.GetNewestRequest{Volume: uint64(f.volume.id), File: f.id[:], BlockIndices: indices})
	if err != nil || len(reply.SealedBlocks) != len(reply.Versions)*format.SealedBlockSize {
		return
	}
	keys := f.getKeys()
	for position, version := range reply.Versions {
		writeID, err := format.ParseID[format.WriteID](version.WriteId)
		// Without a map entry, only the current key epoch is known not to be a revoked member's.
		piece, opened := extent{writeID: writeID, keyEpoch: keys.epoch}, block{writeID: writeID, plaintext: newPlaintext()}
		if err == nil && piece.openBlock(keys, opened.plaintext, reply.SealedBlocks[position*format.SealedBlockSize:][:format.SealedBlockSize], version.BlockIndex) == nil {
			client.blocks.Add(f.getBlockKey(version.BlockIndex), opened)
		}
	}
}

func (f *file) removeCached(indices []uint64) []uint64 {
	state := f.lastState.Load()
	return slices.DeleteFunc(indices, func(index uint64) bool {
		_, isCached := f.volume.client.blocks.Get(f.getBlockKey(index))
		return isCached || state != nil && index > state.getEdgeIndex()
	})
}

// startParallelFetch fetches the blocks of a small lookup, and returns a function that waits for them.
func (f *file) startParallelFetch(ctx context.Context, request *wire.LookupRequest) (wait func()) {
	var indices []uint64
	for _, blocks := range request.Ranges {
		if !usesParallelFetch || blocks.BlockCount > 4 || len(request.Ranges) > 2 {
			return func() {}
		}
		for offset := range uint64(blocks.BlockCount) {
			indices = append(indices, blocks.FirstBlock+offset)
		}
	}
	if state := f.lastState.Load(); state != nil && !request.AllowStale && len(indices) > 0 && indices[len(indices)-1]+1 == state.getEdgeIndex() {
		indices = append(indices, state.getEdgeIndex())
	}
	if indices = f.removeCached(indices); len(indices) == 0 {
		return func() {}
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		f.cacheNewest(ctx, indices)
	}()
	return func() { <-done }
}

// getSpeculativeBase returns a base without a lookup, or nil.
func (t *transaction) getSpeculativeBase(ctx context.Context) *base {
	state := t.file.lastState.Load()
	if !usesSpeculation || state == nil || t.mutations[0].kind == kindAppend {
		return nil
	}
	if indices := t.file.removeCached(getBaseIndices(t.mutations, state)); len(indices) > 0 {
		t.file.cacheNewest(ctx, indices)
	}
	return t.file.getCachedBase(t.mutations)
}

// applyWithBackoff is compare-and-swap. It gives up after 5 s, so that a benchmark ends.
func (t *transaction) applyWithBackoff(ctx context.Context) (sealedResult []byte, err error) {
	start, deadline := t.file.getCachedBase(t.mutations), time.Now().Add(5*time.Second)
	for limit := time.Millisecond; time.Now().Before(deadline); limit = min(2*limit, 256*time.Millisecond) {
		if start == nil {
			if start, err = t.file.loadBase(ctx, t.mutations, nil); err != nil {
				return nil, err
			}
		}
		if result, err := t.attemptCommit(ctx, start, nil); err != nil || result.isApplied {
			return result.sealedResult, err
		}
		start = nil
		time.Sleep(rand.N(limit))
	}
	return nil, errcode.New(errcode.Conflict, "no commit on file %v succeeded within 5 s", t.file.id)
}
