package content

import (
	"context"
	"errors"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxLookupBytes is the most that a read resolves with one lookup. A larger read pins a generation.
const maxLookupBytes = 32 << 20

// maxLookupBlocks covers maxLookupBytes at any offset.
const maxLookupBlocks = maxLookupBytes/format.BlockSize + 1

// ReadAt reads from one generation of a file, the current one at some instant during the call. It
// returns fewer than len(buffer) bytes, with a nil error, only at the end of the file.
func (s *Store) ReadAt(ctx context.Context, id format.FileID, buffer []byte, offset int64) (int, error) {
	byteCount, _, err := s.ReadWithInfo(ctx, id, buffer, offset)
	return byteCount, err
}

// ReadWithInfo is like ReadAt, and also describes the generation that it read, unless buffer is empty or offset is at least format.MaxFileSize.
func (s *Store) ReadWithInfo(ctx context.Context, id format.FileID, buffer []byte, offset int64) (int, Info, error) {
	if len(buffer) <= maxLookupBytes {
		f := s.getFile(id)
		byteCount, info, err := f.read(ctx, buffer, offset, nil, f.lastState.Load())
		if !errors.Is(err, errcode.DataMissing) {
			return byteCount, info, err
		}
		// The version was probably superseded and collected after the lookup.
	}
	pin, err := s.Pin(ctx, id)
	if err != nil {
		return 0, Info{}, err
	}
	defer pin.Close()
	byteCount, err := pin.ReadAt(ctx, buffer, offset)
	return byteCount, pin.Info(), err
}

// read fills buffer through one lookup, which probably returns expectedState. That may be nil.
func (f *file) read(ctx context.Context, buffer []byte, offset int64, pin *wire.PinID, expectedState *fileState) (int, Info, error) {
	if offset < 0 {
		return 0, Info{}, errcode.New(errcode.InvalidArgument, "offset %d is negative", offset)
	}
	if len(buffer) == 0 || offset >= format.MaxFileSize {
		return 0, Info{}, nil
	}
	buffer = buffer[:min(int64(len(buffer)), format.MaxFileSize-offset)]
	first, last := getTouchedBlocks(offset, len(buffer))
	requested := &wire.BlockRange{FirstBlock: first, BlockCount: uint32(last - first + 1)}
	if end := offset + int64(len(buffer)); mayReachEdge(expectedState, end) {
		// The shard clips the range to the file. Its true end would help to locate a read at the end of the file.
		last, requested.BlockCount = getBlockIndex(end), uint32(min(maxLookupBlocks, format.MaxBlockCount-first))
	}
	f.recordUse(first, last+1)
	var speculation *speculativeRead
	if pin == nil {
		f.waitForEdgeLease(ctx, first)
		if leased := f.findLeasedMap(first, last); leased != nil {
			f.reportCachedRead()
			plan := planRead(leased, first, last, buffer, offset)
			return plan.getResult(leased.state, f.readBlocks(ctx, plan, nil))
		}
		speculation = f.startSpeculativeRead(ctx, first, last, buffer, offset)
		defer speculation.discard()
	}
	request := &wire.LookupRequest{Ranges: []*wire.BlockRange{requested}, Pin: pin}
	if speculation == nil {
		f.requestBlocks(request)
	}
	current, err := f.lookUp(ctx, request)
	if err != nil {
		return 0, Info{}, err
	}
	plan := planRead(current, first, last, buffer, offset)
	return plan.getResult(current.state, f.readBlocks(ctx, plan, speculation))
}

// readPlan is the part of a read that lies within a file's blocks, and the versions that supply it.
type readPlan struct {
	first, last uint64
	extents     []extent
	// buffer starts at offset in the file.
	buffer []byte
	offset int64
}

// getResult returns the result of a read whose plan was made for state, and has ended with err.
func (plan readPlan) getResult(state *fileState, err error) (int, Info, error) {
	if err != nil {
		return 0, Info{}, err
	}
	return int(max(0, min(int64(len(plan.buffer)), state.Size-plan.offset))), state.Info, nil
}

// planRead plans a read of the blocks first to last. A read of the block before the edge also fetches the edge.
func planRead(current *blockMap, first, last uint64, buffer []byte, offset int64) readPlan {
	edge := current.state.getEdgeIndex()
	if first > edge {
		return readPlan{}
	}
	if last+1 >= edge {
		last = edge
	}
	buffer = buffer[:min(int64(len(buffer)), getBlockOffset(edge+1)-offset)]
	return readPlan{first: first, last: last, extents: current.getExtents(first, last+1), buffer: buffer, offset: offset}
}

// readBlocks fills a plan's buffer from its extents, and with zeros elsewhere.
func (f *file) readBlocks(ctx context.Context, plan readPlan, speculation *speculativeRead) error {
	first, last, extents, buffer, offset := plan.first, plan.last, plan.extents, plan.buffer, plan.offset
	clear(buffer)
	if last-first < maxCachedBlocks {
		var buffers blockBuffers
		defer buffers.release()
		blocks, err := f.getBlocks(ctx, &buffers, extents, fetchNormal, speculation)
		for _, found := range blocks {
			copyOverlap(buffer, offset, found.plaintext, getBlockOffset(found.index))
		}
		return err
	}
	// Blocks inside the buffer are decrypted in place, and those at its ends are copied.
	boundary := map[uint64][]byte{first: newPlaintext(), last - 1: newPlaintext(), last: newPlaintext()}
	err := f.fetchBlocks(ctx, extents, fetchNormal, speculation, func(index uint64) []byte {
		if index == first || index >= last-1 {
			return boundary[index]
		}
		return buffer[getBlockOffset(index)-offset:][:format.BlockSize]
	})
	for index, plaintext := range boundary {
		copyOverlap(buffer, offset, plaintext, getBlockOffset(index))
	}
	return err
}

// getBlocks returns the blocks of ascending extents, through the cache.
func (f *file) getBlocks(ctx context.Context, buffers *blockBuffers, extents []extent, mode fetchMode, speculation *speculativeRead) (blockList, error) {
	cache, blocks := f.engine.blocks, make(blockList, 0, countBlocks(extents))
	var missing []extent
	for _, whole := range extents {
		for index := whole.first; index < whole.end; index++ {
			plaintext := buffers.acquireBuffer()
			if blocks = append(blocks, block{index, whole.writeID, plaintext}); !cache.copyVersion(f.getBlockKey(index), whole.writeID, plaintext) {
				missing = appendBlock(missing, whole.getPiece(index, 1))
			}
		}
	}
	if len(missing) == 0 {
		return blocks, nil
	}
	if err := f.fetchBlocks(ctx, missing, mode, speculation, blocks.getPlaintext); err != nil {
		return nil, err
	}
	for _, whole := range missing {
		for _, fetched := range blocks.getRange(whole.first, whole.end) {
			cache.setBlock(f.getBlockKey(fetched.index), fetched.writeID, fetched.plaintext)
		}
	}
	return blocks, nil
}

// appendBlock adds a block to ascending extents, and extends the last one if it can.
func appendBlock(extents []extent, added extent) []extent {
	if last := len(extents) - 1; last >= 0 && extents[last].end == added.first && extents[last].writeID == added.writeID {
		extents[last].end = added.end
		return extents
	}
	return append(extents, added)
}
