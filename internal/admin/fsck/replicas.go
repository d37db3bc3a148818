package fsck

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/base/progress"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/retry"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const retryInterval = 100 * time.Millisecond

// errAuthentication marks a copy that its server returned and Options.Authenticate rejected.
var errAuthentication = errors.New("authentication failed")

// errNoAnswer marks a read that says nothing about the server's copy.
var errNoAnswer = errcode.New(errcode.Unavailable, "the storage server does not answer")

// groupReplica is one server's copy of a placement group.
type groupReplica struct {
	address string
	group   uint32
}

// blockState is what the servers of a group hold of one block.
type blockState struct {
	copyCount int
	causes    []string
	// silentServers did not answer, and no operator has declared them lost.
	silentServers []string
}

func isUndecided(state blockState) bool { return state.copyCount == 0 && len(state.silentServers) > 0 }

func isUnderReplicated(state blockState) bool {
	return state.copyCount < placement.ReplicaCount
}

func (c *checker) checkRange(ctx context.Context, shard, group uint32, blocks *wire.FragmentRange, report *Report) error {
	cluster, err := c.meta.GetCluster(ctx)
	if err != nil {
		return err
	}
	states := c.readReplicas(ctx, cluster.Placement, group, blocks)
	var referenced []byte
	for startTime := time.Now(); slices.ContainsFunc(states, isUnderReplicated); {
		// The group may have moved, or a third copy may have been in flight.
		if cluster, err = c.refreshCluster(ctx); err != nil {
			return err
		}
		states = c.readReplicas(ctx, cluster.Placement, group, blocks)
		request := &wire.ResolveFragmentsRequest{Shard: shard, Fragments: []*wire.ResolveFragmentsRequest_Fragment{{Range: blocks}}}
		response, err := callShard(ctx, c, shard, wire.ResolveFragments, request)
		if err != nil {
			return err
		}
		if len(response.Resolutions) != 1 || len(response.Resolutions[0].Referenced) != (len(states)+7)/8 {
			return errcode.New(errcode.Internal, "shard %d returned a malformed resolution of %d blocks", shard, len(states))
		}
		referenced = response.Resolutions[0].Referenced
		var silentServers []string
		for index, state := range states {
			if isUndecided(state) && isBitSet(referenced, index) {
				silentServers = state.silentServers
			}
		}
		if silentServers == nil {
			break
		}
		if time.Since(startTime) >= c.OutageTimeout || periodic.Sleep(ctx, time.Second) != nil {
			return errcode.New(errcode.Unavailable, "storage servers %s do not answer, and no other has a good copy of some blocks; start them, or drain those that are lost, even if they are draining already",
				strings.Join(silentServers, ", "))
		}
	}

	report.BlockCount += uint64(blocks.BlockCount)
	for index, state := range states {
		if isUnderReplicated(state) && isBitSet(referenced, index) {
			report.add(Problem{Volume: format.VolumeID(blocks.Volume), File: fmt.Sprintf("%x", blocks.File),
				FirstBlock: blocks.FirstBlock + uint64(index), BlockCount: 1, CopyCount: state.copyCount, Cause: strings.Join(state.causes, "; ")})
			if state.copyCount == 0 {
				report.addLostRun(format.VolumeID(blocks.Volume), fmt.Sprintf("%x", blocks.File), LostRun{blocks.FirstBlock + uint64(index), 1, slices.Clone(blocks.WriteId)})
			}
		}
	}
	return nil
}

func isBitSet(bitmap []byte, index int) bool { return bitmap[index/8]&(1<<(index%8)) != 0 }

// add counts a problem of one block, and lists it as a new run or as the end of the last one.
func (report *Report) add(problem Problem) {
	count, problems := &report.UnderReplicatedBlockCount, &report.UnderReplicated
	if problem.CopyCount == 0 {
		count, problems = &report.UnreadableBlockCount, &report.Unreadable
	}
	*count++
	if len(*problems) > 0 {
		last := &(*problems)[len(*problems)-1]
		successor := *last
		successor.FirstBlock, successor.BlockCount = last.FirstBlock+uint64(last.BlockCount), 1
		if successor == problem {
			last.BlockCount++
			return
		}
	}
	if len(*problems) < MaxProblems {
		*problems = append(*problems, problem)
	}
}

// readReplicas returns the state of each block of a range.
func (c *checker) readReplicas(ctx context.Context, placementMap *wire.PlacementMap, group uint32, blocks *wire.FragmentRange) []blockState {
	states := make([]blockState, blocks.BlockCount)
	var rejectedAddresses []string
	for _, index := range placement.ListHolders(placementMap.Groups[group]) {
		server := placementMap.Servers[index]
		errs := c.readBlocks(ctx, groupReplica{server.Address, group}, blocks)
		for block, err := range errs {
			switch {
			case err == nil:
				states[block].copyCount++
			case errors.Is(err, errAuthentication):
				states[block].causes = append(states[block].causes, fmt.Sprintf("%s: %v", server.Name, errAuthentication))
			default:
				if errors.Is(err, errNoAnswer) && server.Address != "" && !placement.IsDeclaredLost(placementMap, index) {
					states[block].silentServers = append(states[block].silentServers, server.Name)
				}
				states[block].causes = append(states[block].causes, fmt.Sprintf("%s: %v", server.Name, errcode.GetCode(err)))
			}
		}
		if slices.ContainsFunc(errs, func(err error) bool { return errors.Is(err, errAuthentication) }) {
			rejectedAddresses = append(rejectedAddresses, server.Address)
		}
	}
	if slices.ContainsFunc(states, func(state blockState) bool { return state.copyCount > 0 }) {
		for _, address := range rejectedAddresses {
			reportContext, cancel := progress.WithTimeout(ctx, c.CallTimeout)
			// The next check finds the block again if the report fails.
			_, _ = wire.ReportDamage.Call(reportContext, c.pool, address, &wire.ReportDamageRequest{Range: blocks})
			cancel()
		}
	}
	return states
}

// readBlocks returns an error, or nil, for each block of a range on one server. It bisects a range
// that fails, so that one bad block does not count against the others.
func (c *checker) readBlocks(ctx context.Context, source groupReplica, blocks *wire.FragmentRange) []error {
	err := c.readRange(ctx, source, blocks)
	isDamage := errors.Is(err, errAuthentication) || errors.Is(err, errcode.DataMissing) || errors.Is(err, errcode.Corrupt)
	if !isDamage || blocks.BlockCount == 1 {
		return slices.Repeat([]error{err}, int(blocks.BlockCount))
	}
	readPart := func(offset, blockCount uint32) []error {
		return c.readBlocks(ctx, source, &wire.FragmentRange{Volume: blocks.Volume, File: blocks.File, WriteId: blocks.WriteId, KeyEpoch: blocks.KeyEpoch,
			FirstBlock: blocks.FirstBlock + uint64(offset), BlockCount: blockCount})
	}
	half := blocks.BlockCount / 2
	return append(readPart(0, half), readPart(half, blocks.BlockCount-half)...)
}

func (c *checker) readRange(ctx context.Context, source groupReplica, blocks *wire.FragmentRange) error {
	response, err := c.sendGet(ctx, source, &wire.GetRequest{Ranges: []*wire.FragmentRange{blocks}})
	if err != nil {
		return err
	}
	if expected := int(blocks.BlockCount) * format.SealedBlockSize; len(response.SealedBlocks) != expected {
		return errcode.New(errcode.Corrupt, "server returned %d bytes, expected %d", len(response.SealedBlocks), expected)
	}
	if c.Authenticate != nil && c.Authenticate(ctx, blocks, response.SealedBlocks) != nil {
		return errAuthentication
	}
	return nil
}

// sendGet retries transient failures for CallTimeout. A server that has failed for that long is
// skipped until it answers pings again, so that it costs one timeout and not one per range. A server
// with a failed drive does answer pings, so a group that stayed unavailable on it gets one attempt per range.
func (c *checker) sendGet(ctx context.Context, source groupReplica, request *wire.GetRequest) (*wire.GetResponse, error) {
	address := source.address
	_, hasTimedOut := c.timedOutAddresses.Load(address)
	if address == "" || (hasTimedOut && c.pool.GetServerStatus(address, rpc.RoleStorage).Unresponsive) {
		return nil, errNoAnswer
	}
	blockCount := 0
	for _, blocks := range request.Ranges {
		blockCount += int(blocks.BlockCount)
	}
	var response *wire.GetResponse
	err := c.pool.RunTransfer(ctx, rpc.Transfer{Direction: rpc.Download, BlockCount: blockCount}, c.CallTimeout, func(ctx context.Context) (err error) {
		response, err = c.retryGet(ctx, source, request)
		return err
	})
	return response, err
}

// retryGet is the part of sendGet that runs under the timeout.
func (c *checker) retryGet(ctx context.Context, source groupReplica, request *wire.GetRequest) (*wire.GetResponse, error) {
	address := source.address
	for hasRefused := false; ; {
		response, err := wire.Get.Call(ctx, c.pool, address, request)
		// A request that the server holds is no answer. Its refusal of a group on a failed drive is one.
		isHeld := ctx.Err() != nil && !hasRefused
		if retry.IsTransient(err) && (isHeld || errors.Is(err, errcode.Overloaded) || c.pool.GetServerStatus(address, rpc.RoleStorage).Unresponsive) {
			err = errNoAnswer
		}
		hasRefused = !errors.Is(err, errNoAnswer)
		_, hasReplicaTimedOut := c.timedOutReplicas.Load(source)
		if !retry.IsTransient(err) || hasReplicaTimedOut && errors.Is(err, errcode.Unavailable) {
			return response, err
		}
		if periodic.Sleep(ctx, retryInterval) != nil {
			c.timedOutAddresses.Store(address, nil)
			c.timedOutReplicas.Store(source, nil)
			return nil, err
		}
	}
}
