package content

import (
	"maps"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// maxDigestDistance bounds the feed records that are read to move a digest to another cursor.
const maxDigestDistance = 32 * maxReadRecords

// groupDigest is the digest of the block versions of one placement group that were referenced at cursor.
type groupDigest struct {
	value  format.Digest
	cursor uint64
}

// getDigestDelta returns what the change adds to the digest of its group.
func (c change) getDigestDelta() format.Digest {
	digest := format.GetRangeDigest(c.file.Volume, c.file.File, c.writeID, c.first, c.end)
	if c.kind != wire.Change_ADDED {
		return -digest
	}
	return digest
}

// GetGroupDigest returns the digest of a placement group at a cursor. The first request for a group scans
// its maps. From then on the cache keeps the digest current from the records that it decodes anyway, so
// digests are neither stored nor replicated, and cost a commit nothing.
func (c *FeedCache) GetGroupDigest(view ViewFunc, request *wire.GetGroupDigestRequest) (*wire.GetGroupDigestResponse, error) {
	if err := c.shard.validateGroup(request.Group); err != nil {
		return nil, err
	}
	respond := func(known groupDigest) (*wire.GetGroupDigestResponse, error) {
		moved, isMoved, err := c.shard.moveDigest(view, request.Group, known, request.Cursor)
		if !isMoved {
			return &wire.GetGroupDigestResponse{}, err
		}
		return &wire.GetGroupDigestResponse{Digest: new(uint64(moved.value))}, nil
	}
	if cached, isCached := c.getCachedDigest(request.Group); isCached {
		// This fails if the cache has fallen behind, as it does while another server leads.
		if response, err := respond(cached); err != nil || response.Digest != nil {
			return response, err
		}
	}
	scanned, err := scanDigest(view, request.Group)
	if err == nil {
		err = c.cacheDigest(view, request.Group, scanned)
	}
	if err != nil {
		return nil, err
	}
	return respond(scanned)
}

func (c *FeedCache) getCachedDigest(group uint32) (groupDigest, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	digest, isCached := c.digests[group]
	digest.cursor = max(digest.cursor, c.endCursor)
	return digest, isCached
}

// cacheDigest adds a digest, after adding to it the records that the cache has loaded during its scan.
func (c *FeedCache) cacheDigest(view ViewFunc, group uint32, scanned groupDigest) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	moved, isMoved, err := c.shard.moveDigest(view, group, scanned, max(scanned.cursor, c.endCursor))
	if isMoved {
		c.digests[group] = moved
	}
	return err
}

// updateDigest adds a change of the record at endCursor to the cached digest of its group.
func (c *FeedCache) updateDigest(group uint32, loaded change) {
	if digest, isCached := c.digests[group]; isCached && digest.cursor < c.endCursor {
		digest.value += loaded.getDigestDelta()
		c.digests[group] = digest
	}
}

// dropDigests removes the digests that would lack changes if endCursor skipped to cursor.
func (c *FeedCache) dropDigests(cursor uint64) {
	maps.DeleteFunc(c.digests, func(_ uint32, digest groupDigest) bool { return max(digest.cursor, c.endCursor) < cursor })
}

// scanDigest computes the current digest of a group from its maps. Commits do not wait for the scan.
func scanDigest(view ViewFunc, group uint32) (digest groupDigest, err error) {
	prefix := appendGroupPrefix(nil, group)
	var scan kv.DetachedScan
	err = view(func(reader kv.Reader) error {
		digest.cursor = GetFeedSequence(reader)
		scan = detachPageScan(reader, prefix, kv.GetPrefixEnd(prefix))
		return nil
	})
	if err != nil {
		return digest, err
	}
	err = scan(func(key, value []byte) bool {
		file, firstBlock, _ := decodePageKey(key)
		page{firstBlock, value}.visitOverlap(0, format.MaxBlockCount, func(e extent) {
			digest.value += format.GetRangeDigest(file.Volume, file.File, e.writeID, e.first, e.end)
		})
		return true
	})
	return digest, err
}

// moveDigest returns the digest of group at cursor, which can precede or follow that of known. It fails
// without an error if the records between the two are too many or not all stored.
func (s Shard) moveDigest(view ViewFunc, group uint32, known groupDigest, cursor uint64) (moved groupDigest, isMoved bool, err error) {
	after, through := min(known.cursor, cursor), max(known.cursor, cursor)
	if through-after > maxDigestDistance {
		return moved, false, nil
	}
	var delta format.Digest
	for after < through {
		records, err := loadFeedRecords(view, after)
		if err != nil || len(records) == 0 {
			return moved, false, err
		}
		for _, record := range records[:min(uint64(len(records)), through-after)] {
			after++
			visitChanges(record, func(c change) {
				if s.getChangeGroup(c) == group {
					delta += c.getDigestDelta()
				}
			})
		}
	}
	if cursor < known.cursor {
		delta = -delta
	}
	return groupDigest{known.value + delta, cursor}, true, nil
}
