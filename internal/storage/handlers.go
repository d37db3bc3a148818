package storage

import (
	"context"
	"errors"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/rpc"
	"github.com/blindfs/blindfs/internal/storage/fragment"
	"github.com/blindfs/blindfs/internal/wire"
)

const (
	maxFragmentSize = format.FragmentBlocks * format.SealedBlockSize
	// maxDeferredBytes bounds the puts that wait for a newer map.
	maxDeferredBytes = 64 << 20
	// maxReadBytes bounds the buffers of the gets that read from the disk. Further gets wait.
	maxReadBytes = 64 << 20
	// maxInlineBlocks bounds the time for which a get delays the later requests of its connection.
	maxInlineBlocks = 16
)

// handlePut borrows request on the connection's reader, and the store replies from its log's goroutine.
func (s *Server) handlePut(_ rpc.Peer, request *wire.PutRequest, reply func(*wire.Empty, error)) {
	if err := validatePut(request); err != nil {
		reply(nil, err)
		return
	}
	if current := s.assignment.Load(); current != nil && request.PlacementEpoch <= current.Epoch {
		s.storePut(current, request, reply)
		return
	}
	size := int64(len(request.SealedBlocks))
	if !s.deferredBytes.TryAcquire(size) {
		reply(nil, errcode.New(errcode.Overloaded, "%d bytes of puts already wait for the placement map", maxDeferredBytes))
		return
	}
	request = proto.CloneOf(request)
	s.tasks.Go(func() {
		defer s.deferredBytes.Release(size)
		ctx, cancel := context.WithTimeout(s.ctx, s.config.CallTimeout)
		defer cancel()
		err := s.refreshAssignment(ctx)
		switch current := s.assignment.Load(); {
		case current != nil && request.PlacementEpoch <= current.Epoch:
			s.storePut(current, request, reply)
		case err != nil:
			reply(nil, err)
		default:
			reply(nil, errcode.New(errcode.StalePlacement, "put has placement_epoch %d, but the newest map has %d", request.PlacementEpoch, current.Epoch))
		}
	})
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
	}
	return nil
}

func (s *Server) storePut(current *assignment, request *wire.PutRequest, reply func(*wire.Empty, error)) {
	r, err := current.parseRange(request.Range)
	if err == nil && current.roles[r.Group] != roleServing {
		err = errcode.New(errcode.StalePlacement, "server %q does not serve group %d at placement epoch %d", s.config.Name, r.Group, current.Epoch)
	}
	if err != nil {
		reply(nil, err)
		return
	}
	id := request.Operation
	operation := fragment.Operation{Session: id.Session, Slot: id.Slot, Sequence: id.Sequence, Nonce: id.Nonce}
	s.activePuts.Add(1)
	cohort := s.stalls.beginPut()
	s.store.Put(r, operation, request.SealedBlocks, request.UseReserve, func(err error) {
		s.activePuts.Add(-1)
		cohort.finishPut()
		reply(&wire.Empty{}, err)
	})
}

// handleGet serves whatever the store has, whether or not this server serves the group. It runs on the
// connection's reader, which answers only small gets whose blocks are in memory.
func (s *Server) handleGet(_ rpc.Peer, request *wire.GetRequest, reply func(*wire.GetResponse, error)) {
	var blockCount uint64
	for _, encoded := range request.Ranges {
		blockCount += uint64(encoded.BlockCount)
	}
	if blockCount == 0 || blockCount > format.FragmentBlocks {
		reply(nil, errcode.New(errcode.InvalidArgument, "get names %d blocks, expected 1 to %d", blockCount, format.FragmentBlocks))
		return
	}
	size := int(blockCount) * format.SealedBlockSize
	if current := s.assignment.Load(); current != nil && blockCount <= maxInlineBlocks {
		response := getResponseBuffer(size)
		defer responseBuffers.Put(response)
		if readRanges(current, request.Ranges, response.SealedBlocks, s.readCached) == nil {
			reply(response, nil)
			return
		}
	}
	s.tasks.Go(func() {
		current, err := s.getAssignment(s.ctx)
		if err == nil {
			err = s.readBytes.Acquire(s.ctx, int64(size))
		}
		if err != nil {
			reply(nil, err)
			return
		}
		defer s.readBytes.Release(int64(size))
		response := getResponseBuffer(size)
		defer responseBuffers.Put(response)
		reply(response, readRanges(current, request.Ranges, response.SealedBlocks, s.store.Read))
	})
}

var responseBuffers = sync.Pool{New: func() any { return new(wire.GetResponse) }}

// getResponseBuffer returns a response of responseBuffers with size bytes of undefined contents.
func getResponseBuffer(size int) *wire.GetResponse {
	response := responseBuffers.Get().(*wire.GetResponse)
	response.SealedBlocks = slices.Grow(response.SealedBlocks[:0], size)[:size]
	return response
}

var errNotCached = errors.New("range is not in memory")

func (s *Server) readCached(r fragment.Range, destination []byte) error {
	if !s.store.TryRead(r, destination) {
		return errNotCached
	}
	return nil
}

// readRanges fills destination with the concatenation of ranges.
func readRanges(current *assignment, ranges []*wire.FragmentRange, destination []byte, read func(fragment.Range, []byte) error) error {
	for _, encoded := range ranges {
		r, err := current.parseRange(encoded)
		if err != nil {
			return err
		}
		if err := read(r, destination[:getRangeSize(r)]); err != nil {
			return err
		}
		destination = destination[getRangeSize(r):]
	}
	return nil
}

func getRangeSize(r fragment.Range) int {
	return int(r.BlockCount) * format.SealedBlockSize
}
