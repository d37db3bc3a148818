package storage

import (
	"context"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

// maxDeferredBytes bounds the puts that wait for the metadata servers.
const maxDeferredBytes = 64 << 20

// handlePut borrows request on the connection's reader, and the store replies from its log's goroutine.
func (s *Server) handlePut(caller rpc.Peer, request *wire.PutRequest, reply func(*wire.PutResponse, error)) {
	if caller.Role == rpc.RoleStorage {
		s.acceptForwardedPut(request, reply)
	} else {
		s.acceptPut(caller, request, reply)
	}
}

// acceptPut borrows a request that caller is authorized to make.
func (s *Server) acceptPut(caller rpc.Peer, request *wire.PutRequest, reply func(*wire.PutResponse, error)) {
	if err := validatePut(request); err != nil {
		reply(nil, err)
		return
	}
	if current := s.assignment.Load(); current != nil && request.PlacementEpoch <= current.Epoch {
		s.replicatePut(current, caller, request, reply)
		return
	}
	s.deferPut(request, reply, func(ctx context.Context, request *wire.PutRequest) {
		err := s.refreshAssignment(ctx)
		switch current := s.assignment.Load(); {
		case current != nil && request.PlacementEpoch <= current.Epoch:
			s.replicatePut(current, caller, request, reply)
		case err != nil:
			reply(nil, err)
		default:
			reply(nil, errcode.New(errcode.StalePlacement, "put has placement_epoch %d, but the newest map has %d", request.PlacementEpoch, current.Epoch))
		}
	})
}

// deferPut runs resume in the background on a copy of request, or else replies with Overloaded.
func (s *Server) deferPut(request *wire.PutRequest, reply func(*wire.PutResponse, error), resume func(context.Context, *wire.PutRequest)) {
	size := int64(len(request.SealedBlocks))
	if !s.deferredBytes.TryAcquire(size) {
		reply(nil, errcode.New(errcode.Overloaded, "%d bytes of puts already wait for the placement map or access rights", maxDeferredBytes))
		return
	}
	request = clonePut(request)
	s.tasks.Go(func() {
		defer s.deferredBytes.Release(size)
		ctx, cancel := context.WithTimeout(s.ctx, s.config.CallTimeout)
		defer cancel()
		resume(ctx, request)
	})
}

// clonePut also copies the strings, which in a borrowed request alias the connection's buffer.
func clonePut(request *wire.PutRequest) *wire.PutRequest {
	request = proto.CloneOf(request)
	for _, forward := range request.Forwards {
		forward.Server = strings.Clone(forward.Server)
	}
	return request
}

func validatePut(request *wire.PutRequest) error {
	blockCount := int64(request.Range.GetBlockCount())
	switch operation := request.Operation; {
	case blockCount == 0 || blockCount > format.FragmentBlocks:
		return errcode.New(errcode.InvalidArgument, "put has block_count %d, expected 1 to %d", blockCount, format.FragmentBlocks)
	case int64(len(request.SealedBlocks)) != blockCount*format.SealedBlockSize:
		return errcode.New(errcode.InvalidArgument, "put of %d blocks has %d bytes, expected %d", blockCount, len(request.SealedBlocks), blockCount*format.SealedBlockSize)
	case operation.GetSession() == 0 || operation.Slot >= format.MaxSlots:
		return errcode.New(errcode.InvalidArgument, "put has session %d and slot %d, expected a session and a slot below %d", operation.GetSession(), operation.GetSlot(), format.MaxSlots)
	case len(request.Forwards) > maxForwardCount:
		return errcode.New(errcode.InvalidArgument, "put has %d forwards, expected at most %d", len(request.Forwards), maxForwardCount)
	case request.Origin != nil:
		return errcode.New(errcode.InvalidArgument, "put has an origin, but its caller is not a storage server")
	}
	return nil
}

// storePut replies once the blocks are durable, if this server serves their group.
func (s *Server) storePut(current *assignment, request *wire.PutRequest, reply func(*wire.PutResponse, error)) {
	r, err := current.parseRange(request.Range)
	if err == nil {
		_, err = current.findShard(r.File) // No shard would ever release the blocks.
	}
	if err == nil && current.roles[r.Group] != roleServing {
		err = errcode.New(errcode.StalePlacement, "server %q does not serve group %d at placement epoch %d", s.config.Name, r.Group, current.Epoch)
	}
	if err == nil && !request.UseReserve && s.repairPriority.isActive() {
		err = errcode.New(errcode.Overloaded, "storage server %q gives its free space to missing copies first", s.config.Name)
	}
	if err != nil {
		reply(nil, err)
		return
	}
	id := request.Operation
	operation := fragment.Operation{Session: id.Session, Slot: id.Slot, Sequence: id.Sequence, Nonce: id.Nonce}
	s.activePuts.Add(1)
	s.store.Put(r, operation, request.SealedBlocks, request.UseReserve, func(err error) {
		s.activePuts.Add(-1)
		reply(&wire.PutResponse{Incarnation: s.incarnation}, s.convertShortage(err))
	})
}
