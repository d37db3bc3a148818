package meta

import (
	"context"
	"errors"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

// maxInlineLookupPages bounds the pages of the map that a lookup reads on an executor.
const maxInlineLookupPages = 64

// handleLookup needs a task only for records that are not in memory, for blocks, and in a recovered shard.
func (s *Server) handleLookup(call rpc.Call[wire.LookupResponse], request *wire.LookupRequest, memory rpc.ResponseMemory) {
	target, err := s.parseFileShard(request.Volume, request.File)
	if err != nil {
		call.Reply(nil, err)
		return
	}
	target.startLookup(request, call, memory, func(current *wire.LookupResponse, err error) {
		switch {
		case err != nil:
			call.Reply(nil, err)
		case request.Relay != wire.RelayMode_RELAY_BLOCKS && target.getRecoveryNumber() == 0:
			call.Reply(s.addBlocks(s.lifetime, request, current, false), nil)
		default:
			if err := memory.Retain(current, len(current.Extents), request.EstimateRelayMemory()); err != nil {
				call.Reply(nil, err)
				return
			}
			call.RunOnWorker(func(ctx context.Context) (*wire.LookupResponse, error) {
				if request.Snapshot == 0 && !request.AllowIncomplete && len(request.Pin.GetTrashVersion()) == 0 {
					if err := s.checkRecoveredFile(ctx, target, request.Volume, request.File); err != nil {
						return nil, err
					}
				}
				return s.addBlocks(ctx, request, current, !request.AllowStale && endsBeforeEdge(request.Ranges, current.State)), nil
			})
		}
	})
}

// stepRunner is the part of rpc.Call that runs the steps of a request.
type stepRunner interface {
	RunStep(step func())
	RunTask(task func())
}

// pendingLookup is a lookup between its arrival and its result.
type pendingLookup struct {
	shard   *shard
	request *wire.LookupRequest
	runner  stepRunner
	memory  rpc.ResponseMemory
	done    func(*wire.LookupResponse, error)
	// isCurrent is set once the local state includes every commit that preceded the request.
	isCurrent bool
	response  *wire.LookupResponse
}

// startLookup does not block, and neither may done.
func (s *shard) startLookup(request *wire.LookupRequest, runner stepRunner, memory rpc.ResponseMemory, done func(*wire.LookupResponse, error)) {
	if l := (&pendingLookup{shard: s, request: request, runner: runner, memory: memory, done: done}); request.AllowStale {
		l.readLocally()
	} else {
		s.group.StartRead(l.handleReadIndex)
	}
}

func (l *pendingLookup) handleReadIndex(err error) {
	if l.isCurrent = true; err != nil {
		l.done(nil, err)
		return
	}
	l.runner.RunStep(l.readLocally)
}

func (l *pendingLookup) readLocally() {
	if content.CountPages(l.request.Ranges) <= maxInlineLookupPages {
		if err := l.shard.group.TryReadLocal(l.readMap); !errors.Is(err, kv.ErrWouldBlock) {
			l.finish(err)
			return
		}
	}
	l.runner.RunTask(func() {
		if err := l.memory.Reserve(); err != nil {
			l.done(nil, err)
			return
		}
		l.shard.group.Prefetch(func(reader kv.Reader) { l.shard.PrefetchLookup(reader, l.request) })
		l.finish(l.shard.group.ReadLocal(l.readMap))
	})
}

func (l *pendingLookup) readMap(reader kv.Reader) (err error) {
	l.response, err = l.shard.Lookup(reader, l.request)
	return err
}

// finish takes an error as final only if the state is current: a stale one can predate the file.
func (l *pendingLookup) finish(err error) {
	if err != nil && !l.isCurrent {
		l.memory.Release()
		l.shard.group.StartRead(l.handleReadIndex)
		return
	}
	l.done(l.response, err)
}

func endsBeforeEdge(ranges []*wire.BlockRange, state *wire.FileState) bool {
	last := len(ranges) - 1
	return last >= 0 && ranges[last].FirstBlock+uint64(ranges[last].BlockCount) == state.BlockCount-1
}

// addBlocks returns a copy of a map with the blocks that the relay supplies for it.
func (s *Server) addBlocks(ctx context.Context, request *wire.LookupRequest, current *wire.LookupResponse, withEdge bool) *wire.LookupResponse {
	if request.Relay == wire.RelayMode_RELAY_NONE {
		return current
	}
	response := &wire.LookupResponse{State: current.State, Extents: current.Extents, RelayDeclined: true}
	if request.Relay == wire.RelayMode_RELAY_BLOCKS && len(request.Cached) <= format.MaxRelayBlocks {
		var err error
		response.Blocks, err = s.relay.Fetch(ctx, request.Volume, request.File, current, request.Cached, withEdge)
		response.RelayDeclined = errors.Is(err, errcode.Unavailable)
	}
	return response
}

// handleSkipHole scans each placement group once at most, since consecutive stripes map to consecutive groups.
func (s *Server) handleSkipHole(ctx context.Context, _ rpc.Peer, request *wire.SkipHoleRequest) (*wire.SkipHoleResponse, error) {
	key, err := content.NewFileKey(request.Volume, request.File)
	if err != nil {
		return nil, err
	}
	target := s.getFileShard(key.File)
	// After one linearizable read, every local read is at least as recent as the request.
	err = target.group.Read(ctx, func(kv.Reader) error { return nil })
	block, next := request.FirstBlock, uint64(format.MaxBlockCount)
	for count := uint32(0); err == nil && block < next && count < target.PlacementGroupCount; count++ {
		next, err = readLocal(target.group, func(reader kv.Reader) uint64 { return target.FindStoredBlock(reader, key, block, next) })
		block += format.StripeBlocks - block%format.StripeBlocks
	}
	return &wire.SkipHoleResponse{NextBlock: next}, err
}
