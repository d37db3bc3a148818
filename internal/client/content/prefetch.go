package content

// The file audit must not take a prefetch for a read, and must have the read that then finds the blocks in the cache. So
// the requests of a prefetch are marked, and the first read that needs no lookup sends one in the background.

import (
	"context"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Prefetch loads a file of blockCount blocks into the cache, with the requests of a read. It does nothing below feature level 4.
func (s *Store) Prefetch(ctx context.Context, id format.FileID, blockCount uint64) error {
	if isSupported, err := s.volume.Client.Meta().HasFeatureLevel(ctx, format.FeatureLevel4); !isSupported {
		return err
	}
	s.hasPrefetched.Store(true)
	f, last := s.getFile(id), min(blockCount, maxCachedBlocks)
	current := f.findLeasedMap(0, last)
	if current == nil {
		request := &wire.LookupRequest{Ranges: []*wire.BlockRange{{BlockCount: maxLookupBlocks}}, IsPrefetch: true}
		f.requestBlocks(request)
		var err error
		if current, err = f.lookUp(ctx, request); err != nil {
			return err
		}
	}
	var buffers blockBuffers
	defer buffers.release()
	_, err := f.getBlocks(ctx, &buffers, planRead(current, 0, last, nil, 0).extents, fetchPrefetch, nil)
	return err
}

// reportCachedRead precedes a read without a lookup. The cache keeps blocks longer than f, so it assumes a prefetch unless f knows of a read.
func (f *file) reportCachedRead() {
	if f.store.hasPrefetched.Load() && f.isReadReported.CompareAndSwap(false, true) {
		f.Volume.Client.StartTask(func(ctx context.Context) {
			if _, err := f.lookUp(ctx, &wire.LookupRequest{}); err != nil {
				f.isReadReported.Store(false)
			}
		})
	}
}
