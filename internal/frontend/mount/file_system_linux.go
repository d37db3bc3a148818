package mount

import (
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/blindfs/blindfs/internal/frontend/buffered"
	"github.com/blindfs/blindfs/internal/frontend/prefetch"
)

// fileSystem implements the FUSE requests for one volume. Those that it leaves out fail with ENOSYS, after which the
// kernel stops sending them.
type fileSystem struct {
	fuse.RawFileSystem
	*connection
	volume *buffered.Volume

	prefetcher *prefetch.Prefetcher
	entries    *entryCache

	lookups  *lookupTable
	refusals *refusalTable
	moves    *moveTable

	// fileLookups has the last regular file that each thread has looked up.
	fileLookups *lru.Cache[uint32, lookupResult]

	nodes    *nodeTable
	handles  handleTable
	cache    *pageCache
	capacity capacityCache
	// exitReleases maps the lockOwnerKey of a killed process to a channel, which is closed once its locks are released.
	exitReleases sync.Map
	splitCalls   *splitCalls
}

func newFileSystem(c *connection, volume *buffered.Volume, nodes *nodeTable) *fileSystem {
	f := &fileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(), connection: c, volume: volume, nodes: nodes,
		prefetcher: prefetch.New(volume.Inodes), splitCalls: newSplitCalls(),
	}
	f.lookups, _ = lru.New[uint32, lookupPair](maxTrackedCallers)
	f.moves, _ = lru.New[uint32, moveAttempt](maxTrackedCallers)
	f.fileLookups, _ = lru.New[uint32, lookupResult](maxTrackedCallers)
	f.refusals, _ = lru.New[uint32, []entryKey](maxTrackedCallers)
	f.entries, _ = lru.New[entryKey, cachedEntry](maxCachedEntries)
	f.cache = newPageCache(f)
	return f
}

func (f *fileSystem) listFileSystems() []*fileSystem { return []*fileSystem{f} }
