package mount

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// The kernel pins the destination of a direct read before the request, and copies the reply into those pages even if they have
// been evicted since. So the mount first stores the data itself into each destination that maps a file of this or another mount.

// maxStoreAttempts bounds the stores into one page.
const maxStoreAttempts = 100

// storeIntoMappings precedes the reply with data to a READ. It does nothing for one into the page cache.
func (c *pageCache) storeIntoMappings(ctx context.Context, opened *openHandle, in *fuse.ReadIn, data []byte) error {
	files := c.listCachedFiles()
	for _, other := range c.mappedCaches.listCaches() {
		if other != c {
			files = append(files, other.listCachedFiles()...)
		}
	}
	if len(data) == 0 || in.ReadFlags&fuse.READ_LOCKOWNER == 0 || len(files) == 0 && !c.prober.device.mayMapOtherMount(in.Pid) {
		return nil
	}
	call, isTraced := traceRead(ctx, opened, in)
	if !isTraced || call.Offset > in.Offset {
		return nil
	}
	maps, isKnown := readMaps(in.Pid)
	if !isKnown { // The destination may be a mapping.
		return errEndOfCall
	}
	regions := c.listSharedRegions(maps, files)
	buffers, _ := call.ReadBuffers(in.Pid)
	skippedSize := int(in.Offset - call.Offset)
	for _, buffer := range buffers {
		skipped := min(skippedSize, buffer.Len)
		address, part := buffer.Base+uintptr(skipped), data[:min(buffer.Len-skipped, len(data))]
		skippedSize, data = skippedSize-skipped, data[len(part):]
		for _, region := range regions {
			start, end := max(address, region.start), min(address+uintptr(len(part)), region.end)
			if start >= end {
				continue
			}
			threadID, stored := in.Pid, bytes.Clone(part[start-address:end-address]) // The request can end before the store.
			select {
			case err := <-c.prober.device.startDetached(func() error { return storeMemory(threadID, start, stored) }):
				if err != nil {
					return err
				}
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}

// listCachedFiles returns the files that are open with O_RDWR and have pages.
func (c *pageCache) listCachedFiles() []format.FileID {
	return slices.DeleteFunc(c.mappings.listFiles(), func(id format.FileID) bool {
		file := c.nodes.find(id)
		return file == nil || !file.kernel.hasCachedPages.Load()
	})
}

type memoryRegion struct{ start, end uintptr }

// listSharedRegions returns the writable shared mappings in maps that are of files or of other mounts.
func (c *pageCache) listSharedRegions(maps string, files []format.FileID) (regions []memoryRegion) {
	for line := range strings.Lines(maps) {
		if !isWritableSharedMapping(line) {
			continue
		}
		var region memoryRegion
		var major, minor uint32
		if _, err := fmt.Sscanf(line, "%x-%x %s %s %x:%x", &region.start, &region.end, new(string), new(string), &major, &minor); err != nil {
			continue
		}
		isOnOtherMount := c.prober.device.isOtherMount(major, minor)
		if isOnOtherMount || slices.ContainsFunc(files, func(id format.FileID) bool { return hasMapping(line, getInodeNumber(id)) }) {
			regions = append(regions, region)
		}
	}
	return regions
}

// storeMemory writes data at address in a thread's memory. That pins each page too, so it repeats a store that it cannot load again.
func storeMemory(threadID uint32, address uintptr, data []byte) error {
	loaded := make([]byte, os.Getpagesize())
	for part := range slices.Chunk(data, len(loaded)) {
		local, remote := unix.Iovec{Base: &part[0]}, []unix.RemoteIovec{{Base: address, Len: len(part)}}
		local.SetLen(len(part))
		for attempt := 0; attempt == 0 || !caller.ReadMemory(threadID, remote, loaded[:len(part)]) || !bytes.HasPrefix(loaded, part); attempt++ {
			if attempt == maxStoreAttempts {
				return fmt.Errorf("the mapped destination of a read lost its data %d times", attempt)
			}
			if _, err := unix.ProcessVMWritev(int(threadID), []unix.Iovec{local}, remote, 0); err != nil {
				return fmt.Errorf("store into the mapped destination of a read: %w", err)
			}
		}
		address += uintptr(len(part))
	}
	return nil
}
