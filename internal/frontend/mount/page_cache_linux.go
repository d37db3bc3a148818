package mount

import (
	"context"
	"errors"
	"sync"

	"github.com/blindfs/blindfs/internal/frontend/buffered"
)

// pageCache keeps the kernel's cached pages, which serve mappings, programs and sendfile, coherent with the cluster.
//
//   - A file has pages only under a read lease (page_lease_linux.go), and writable ones on one mount at a time
//     (mapping_owner_linux.go).
//   - Stores are committed only if no other client has changed the file since their page was read (mapped_write_linux.go).
//   - After another client's change, a writable mapping gets no page that reaches past the kernel's size (page_read_linux.go).
//   - While a file is open with O_RDWR, no page is cached that a recorded reply to SETATTR can remove (waitForStablePages).
//   - No store is committed from a page in which a recorded reply can zero another client's bytes (page_zeroing_linux.go).
//   - Once stores are lost, the file is poisoned: no later one is committed (mappingTable.poisonFile).
type pageCache struct {
	// These are shared with the fileSystem.
	*connection
	volume *buffered.Volume
	nodes  *nodeTable

	mappings *mappingTable
	stores   *storeTable
	// pagesInUse is read-locked for each file whose pages the kernel can have.
	pagesInUse sync.RWMutex
}

func newPageCache(f *fileSystem) *pageCache {
	c := &pageCache{connection: f.connection, volume: f.volume, nodes: f.nodes, mappings: newMappingTable(), stores: newStoreTable()}
	c.mappings.updateNotice = c.updateMappingNotice
	return c
}

// rejectFencedStores precedes the release of a lock. If that was lost, stores into mappings must fail now, because they
// would apply afterwards.
func (c *pageCache) rejectFencedStores() {
	if !c.volume.HasLostLocks() {
		return
	}
	for _, id := range c.mappings.listFiles() {
		if file := c.nodes.find(id); file != nil {
			c.kernel.InodeNotify(file.nodeID, 0, 0)
		}
	}
}

// commitFinalStores follows the end of c.lifetime, which evicts every page. The Close of c.buffers reports a failed commit.
func (c *pageCache) commitFinalStores(ctx context.Context) error {
	defer c.stores.endLifetime()
	var err error
	if len(c.mappings.listFiles()) > 0 {
		err = c.waitForEviction(ctx)
	} else { // No page can be dirty.
		evictionContext, cancel := context.WithTimeout(ctx, unmountTimeout)
		defer cancel()
		_ = c.waitForEviction(evictionContext)
	}
	return errors.Join(err, c.stores.waitForAll(ctx))
}
