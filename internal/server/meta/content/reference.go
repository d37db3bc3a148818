package content

import (
	"encoding/binary"
	"math"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

// maxListExtents ends a page of ListGroup.
const maxListExtents = 4096

// ListGroup returns one page of the ranges that the shard references in a placement group. A
// listing holds every range that is referenced from its first page to its last, because an extent
// only ever moves to a higher key. Commits do not wait for the scan.
//
// A page token is the group's epoch at the first page, followed by the rest of the next key. Every
// page reports that epoch, because a fence that arrives later says nothing about earlier pages.
func (s Shard) ListGroup(view ViewFunc, request *wire.ListGroupRequest) (*wire.ListGroupResponse, error) {
	if err := s.validateGroup(request.Group); err != nil {
		return nil, err
	}
	response := &wire.ListGroupResponse{GroupEpoch: math.MaxUint64}
	lower := appendGroupPrefix(nil, request.Group)
	upper := kv.GetPrefixEnd(lower)
	if token := request.PageToken; len(token) > 0 {
		if len(token) <= 8 || len(token) > 2*pageKeySize {
			return nil, newInvalidError("page_token of %d bytes is malformed", len(token))
		}
		response.GroupEpoch = decodeInteger(token)
		lower = append(lower, token[8:]...)
	}
	var scan kv.DetachedScan
	err := view(func(reader kv.Reader) error {
		response.GroupEpoch = min(response.GroupEpoch, loadPlacementFence(reader).getGroupEpoch(request.Group))
		scan = detachPageScan(reader, lower, upper)
		return nil
	})
	if err != nil {
		return nil, err
	}
	var last change
	extentCount := 0
	err = scan(func(key, value []byte) bool {
		if extentCount >= maxListExtents {
			response.NextPageToken = append(binary.BigEndian.AppendUint64(nil, response.GroupEpoch), key[groupPrefixSize:]...)
			return false
		}
		file, firstBlock, _ := decodePageKey(key)
		page{firstBlock, value}.visitOverlap(0, format.MaxBlockCount, func(e extent) {
			extentCount++
			next := change{file: file, writeID: e.writeID, first: e.first, end: e.end}
			count := len(response.Ranges)
			if count > 0 && response.Ranges[count-1].KeyEpoch == e.keyEpoch && last.extend(next) {
				response.Ranges[count-1].BlockCount = uint32(last.end - last.first)
				return
			}
			last, response.Ranges = next, append(response.Ranges, next.makeRange())
			response.Ranges[count].KeyEpoch = e.keyEpoch
		})
		return true
	})
	return response, err
}

// ResolveFragment reports which blocks of a stored fragment are referenced, and whether others
// still may be. The outcome and the map come from one state, so a commit cannot fall between them.
func (s Shard) ResolveFragment(reader kv.Reader, fragment *wire.ResolveFragmentsRequest_Fragment) (*wire.ResolveFragmentsResponse_Resolution, error) {
	blocks := fragment.Range
	key, err := s.parseFileKey(blocks.GetVolume(), blocks.GetFile())
	if err != nil {
		return nil, err
	}
	writeID, err := format.ParseID[format.WriteID](blocks.WriteId)
	if err != nil {
		return nil, err
	}
	first, count := blocks.FirstBlock, uint64(blocks.BlockCount)
	if count == 0 || first >= format.MaxBlockCount || first%format.FragmentBlocks+count > format.FragmentBlocks {
		return nil, newInvalidError("fragment of %d blocks at block %d is not within one window", count, first)
	}

	resolution := &wire.ResolveFragmentsResponse_Resolution{Referenced: make([]byte, (count+7)/8)}
	if session.Validate(fragment.Operation) == nil { // An invalid operation can never commit.
		outcome, _ := session.GetOutcome(reader, fragment.Operation)
		resolution.Pending = outcome == session.Pending
	}
	if f := s.loadFile(reader, key); f.record.State != nil {
		f.visitStored(first, first+count, true, func(e extent, _ uint64) {
			for i := e.first - first; e.writeID == writeID && i < e.end-first; i++ {
				resolution.Referenced[i/8] |= 1 << (i % 8)
			}
		})
	}
	return resolution, nil
}
