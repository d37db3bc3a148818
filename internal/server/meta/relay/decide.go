package relay

import (
	"context"
	"fmt"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/retry"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const quorumSize = placement.ReplicaCount/2 + 1

type probeResult struct {
	response *wire.ProbeFragmentResponse
	err      error
}

// DecideIntent asks an intent's storage servers once, and returns a verdict that cannot contradict an
// acknowledgement by its client, which takes two receipts (model/intent.pml):
//
//   - If a server has the fragment, the intent commits, once a second server has it too.
//   - If two servers refuse it, or all three lack it, the intent aborts.
//
// Otherwise it fails with Unavailable: the only copy of an acknowledged write may be on a server that is silent.
func (r *Relay) DecideIntent(ctx context.Context, request *wire.DecideIntentRequest) (*wire.Verdict, error) {
	extent := request.Intent.GetExtent()
	blocks := &wire.FragmentRange{Volume: request.Volume, File: request.File, WriteId: extent.GetWriteId(), FirstBlock: extent.GetFirstBlock(), BlockCount: extent.GetBlockCount()}
	probe := &wire.ProbeFragmentRequest{Range: blocks, PlacementEpoch: extent.GetPlacementEpoch(), Fence: request.MayAbort}
	results, err := r.startProbes(ctx, request.Intent.GetServers(), probe)
	if err != nil {
		return nil, err
	}
	verdict := &wire.Verdict{File: request.File, FirstBlock: blocks.FirstBlock, WriteId: blocks.WriteId}
	counts, err := countProbes(ctx, results, request.MayAbort)
	if counts.isAborted() {
		return verdict, nil
	}
	if counts.storedCount == 0 {
		return nil, errcode.New(errcode.Unavailable, "%d storage servers lack write ID %x, and %d of them refuse it (last error: %v)",
			counts.absentCount, blocks.WriteId, counts.refusalCount, err)
	}
	verdict.IsCommitted = true
	if counts.storedCount < quorumSize {
		return verdict, r.copyFragment(ctx, blocks, request.Intent.Operation)
	}
	return verdict, nil
}

type probeCounts struct{ storedCount, absentCount, refusalCount int }

func (c probeCounts) isAborted() bool {
	return c.refusalCount >= quorumSize || c.absentCount == placement.ReplicaCount
}

// countProbes waits for a third answer only if it can complete an abort, so that a hung server delays nothing else.
// It also returns the last error.
func countProbes(ctx context.Context, results <-chan probeResult, mayAbort bool) (counts probeCounts, err error) {
	for range cap(results) {
		var result probeResult
		select {
		case result = <-results:
		case <-ctx.Done():
			return counts, ctx.Err()
		}
		switch {
		case result.err != nil:
			err = result.err
		case result.response.IsStored:
			counts.storedCount++
		case result.response.IsRefused:
			counts.absentCount++
			counts.refusalCount++
		default:
			counts.absentCount++
		}
		if counts.isAborted() || counts.storedCount+counts.absentCount == quorumSize && (counts.storedCount > 0 || !mayAbort) {
			break
		}
	}
	return counts, err
}

// copyFragment puts a fragment that one server has on a quorum. Other writers may be waiting, so it uses the reserve.
func (r *Relay) copyFragment(ctx context.Context, blocks *wire.FragmentRange, operation *wire.OperationID) error {
	put := &wire.PutRequest{Range: blocks, Operation: operation, UseReserve: true}
	err := r.storage.Get(ctx, &wire.GetRequest{Ranges: []*wire.FragmentRange{blocks}}, func(sealedBlocks []byte) error {
		put.SealedBlocks = sealedBlocks
		return nil
	})
	if err == nil {
		_, err = r.storage.Put(ctx, put)
	}
	return err
}

// startProbes returns a channel that delivers one result for each server.
func (r *Relay) startProbes(ctx context.Context, serverIndices []uint32, probe *wire.ProbeFragmentRequest) (<-chan probeResult, error) {
	r.meta.NotePlacementEpoch(probe.PlacementEpoch)
	cluster, err := r.meta.GetCluster(ctx)
	if err != nil {
		return nil, err
	}
	servers, results := cluster.Placement.GetServers(), make(chan probeResult, len(serverIndices))
	for _, index := range serverIndices {
		if int(index) >= len(servers) {
			return nil, errcode.New(errcode.InvalidArgument, "intent has server index %d, but there are %d servers", index, len(servers))
		}
		server := servers[index]
		if server.Evicted && server.Draining { // An operator has given up its disk.
			results <- probeResult{response: &wire.ProbeFragmentResponse{}}
			continue
		}
		wire.ProbeFragment.Start(r.pool, server.Address, probe, retry.GetAttemptTimeout(ctx), func(response *wire.ProbeFragmentResponse, err error) {
			if err != nil {
				err = fmt.Errorf("storage server %s: %w", server.Name, err)
			}
			results <- probeResult{response, err}
		})
	}
	return results, nil
}
