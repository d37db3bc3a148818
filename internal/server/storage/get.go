package storage

import (
	"errors"
	"slices"
	"sync"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

const (
	maxFragmentSize = format.FragmentBlocks * format.SealedBlockSize
	// maxReadBytes bounds the buffers of the gets that read from the disk. Further gets wait.
	maxReadBytes = 64 << 20
)

// handleGet serves whatever the store has, whether or not this server serves the group. It runs on the
// connection's executor, which answers only small gets whose blocks are in memory.
func (s *Server) handleGet(call rpc.Call[wire.GetResponse], request *wire.GetRequest) {
	var blockCount uint64
	for _, encoded := range request.Ranges {
		blockCount += uint64(encoded.BlockCount)
	}
	if blockCount == 0 || blockCount > format.FragmentBlocks {
		call.Reply(nil, errcode.New(errcode.InvalidArgument, "get names %d blocks, expected 1 to %d", blockCount, format.FragmentBlocks))
		return
	}
	size := int(blockCount) * format.SealedBlockSize
	if current := s.assignment.Load(); current != nil && blockCount <= maxInlineBlocks {
		response := getResponseBuffer(size)
		defer responseBuffers.Put(response)
		if readRanges(current, request.Ranges, response.SealedBlocks, s.readCached) == nil {
			call.Reply(response, nil)
			return
		}
	}
	call.RunTask(func() {
		current, err := s.getAssignment(s.ctx)
		if err == nil {
			err = s.readBytes.Acquire(s.ctx, int64(size))
		}
		if err != nil {
			call.Reply(nil, err)
			return
		}
		defer s.readBytes.Release(int64(size))
		response := getResponseBuffer(size)
		defer responseBuffers.Put(response)
		read := s.readStored
		if call.GetCaller().Role == rpc.RoleStorage {
			read = s.readForPeer
		}
		call.Reply(response, readRanges(current, request.Ranges, response.SealedBlocks, read))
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

// readStored does not call a block missing while it may be on a failed drive. A peer would take it for lost and
// finish moving its group, which would then be erased if that drive returned with the only copy.
func (s *Server) readStored(r fragment.Range, destination []byte) error {
	// Sampled before and after, since the drive can fail or return during the read.
	wasIncomplete := s.mayBeOnFailedDrive(r.Group)
	err := s.store.Read(r, destination)
	if errors.Is(err, errcode.DataMissing) && (wasIncomplete || s.mayBeOnFailedDrive(r.Group)) {
		return errcode.New(errcode.Unavailable, "a drive of server %q has failed, and group %d is not repaired", s.config.Name, r.Group)
	}
	return err
}

// readForPeer reports damage only once its flag and marker are durable. The peer may end a move without the block, and
// then only they keep dropGroups from erasing it.
func (s *Server) readForPeer(r fragment.Range, destination []byte) error {
	err := s.readStored(r, destination)
	if errors.Is(err, errcode.Corrupt) {
		if err := errors.Join(s.store.Checkpoint(r.Group), s.createDamageMarkers(r.Group)); err != nil {
			return errcode.New(errcode.Unavailable, "server %q cannot record damage in group %d: %v", s.config.Name, r.Group, err)
		}
	}
	return err
}

func (s *Server) mayBeOnFailedDrive(group uint32) bool {
	if !s.store.HasFailedDrive() {
		return false
	}
	status := s.groups.getStatus(group)
	return !status.Reconciled || status.MissingCount > 0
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
