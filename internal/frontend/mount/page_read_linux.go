package mount

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client/content"
)

const (
	// setAttrTimeout bounds the wait of a READ for another thread to apply its reply to SETATTR.
	setAttrTimeout = time.Second
	// errPagePastEnd refuses a page that has no byte of the file. SIGBUS is the correct result of that fault, so it is not logged.
	errPagePastEnd = errnoError(syscall.ENXIO)
)

func roundUpToPage(size uint64) uint64 {
	pageMask := uint64(os.Getpagesize() - 1)
	return (size + pageMask) &^ pageMask
}

// readPages reads for the page cache. The kernel fills
// a short read with zeros, and returns those below its own size as data.
func (f *fileSystem) readPages(ctx context.Context, file *node, read *pageRead, in *fuse.ReadIn, buffer []byte) (byteCount int, err error) {
	opened := f.handles.get(in.Fh)
	if read.isSplice, err = f.checkCachedRead(file, opened, in.Pid); err != nil {
		return 0, err
	}
	pages := f.cache.mappings.findPages(file.id)
	read.isWritable, read.needsOwnership = opened.isReadWrite, pages != nil && !pages.isPoisoned.Load()
	file.kernel.hasCachedPages.Store(true)
	defer func() { file.pageReadTime.Store(uint64(advanceClock())) }()
	maxAttempts := maxFaultProbeAttempts
	if read.isSplice {
		maxAttempts = maxProbeAttempts
	}
	fetch := func() (err error) {
		startTime := advanceClock()
		if byteCount, err = opened.file.ReadAt(ctx, buffer, int64(in.Offset)); err != nil || byteCount == len(buffer) {
			return err
		}
		end := in.Offset + uint64(byteCount)
		if read.isSplice {
			return f.lowerKernelSize(ctx, file, startTime, end, true)
		}
		return f.lowerKernelSizeWithLimit(ctx, file, startTime, end, true, maxAttempts)
	}
	var isSizeTooLarge bool
	var state content.Info
	err = f.cache.readUnderLease(ctx, file, read, func(pin *pagePin) (err error) {
		if read.needsOwnership && !pages.isPoisoned.Load() {
			if state, err = f.prepareStores(ctx, pin, in.Fh); err != nil {
				return err
			}
		}
		err = retryOutdatedSize(maxAttempts, fetch)
		// A truncate or a raise that waits for the pages of this READ keeps the size from being lowered.
		// The kernel then takes zeros for data, which is correct only within the last page.
		if isSizeTooLarge = !read.isSplice && (errors.Is(err, errSizeDropped) || errors.Is(err, errOutdatedSize)); err != nil && !isSizeTooLarge {
			return err
		}
		end := in.Offset + uint64(byteCount)
		if isSizeTooLarge && roundUpToPage(end) < read.end {
			return read.refuseLastPage(errPagePastEnd)
		}
		if pages != nil && byteCount > 0 {
			if err := f.waitForStablePages(ctx, file, read, end, state); err != nil {
				return err
			}
		}
		if err := f.waitForZeroing(ctx, file, read, in.Pid, buffer[:byteCount]); err != nil {
			return err
		}
		return f.volume.CheckLocks(ctx, file.id)
	})
	if err == nil {
		err = f.recordBaselines(ctx, file, read, in, state, buffer[:byteCount])
	}
	if err == nil && isSizeTooLarge {
		f.dropReports(file) // Otherwise the short reply could lower the size without a record.
		// This drops the last page as soon as the reply has unlocked it.
		go f.kernel.InodeNotify(file.nodeID, int64(in.Offset)+int64(byteCount), int64(len(buffer)-byteCount))
	}
	return byteCount, err
}

// waitForStablePages returns nil once no recorded reply can remove the page that ends at or after end. The kernel would
// discard its stores without a writeback that could fail. All mappings of a file share its pages, so this precedes every
// READ of a file that is open with O_RDWR. The data was fetched after state.
func (f *fileSystem) waitForStablePages(ctx context.Context, file *node, read *pageRead, end uint64, state content.Info) error {
	isStale, err := f.isSizeStale(ctx, file, file.kernel.getStableSize(), end, state)
	if err != nil {
		return err
	}
	getSize := file.kernel.getMinimumSize // Without a foreign change, only an extension raises the size, and its bytes are zeros.
	if isStale {
		getSize = file.kernel.getStableSize
	}
	if err := f.waitForStableSize(ctx, file, read, getSize, roundUpToPage(end)-uint64(os.Getpagesize())+1); err != nil {
		return err
	}
	// recordBaselines must not refuse the last page for a SETATTR that has ended unnoticed.
	if isStale && f.limitToKernelSize(ctx, file, end) == end {
		if err := f.waitForStableSize(ctx, file, read, getSize, end); read.isReadAhead() {
			return err
		}
	}
	return nil
}

// waitForStableSize returns nil once getSize, a method of file.kernel, reaches requiredSize.
func (f *fileSystem) waitForStableSize(ctx context.Context, file *node, read *pageRead, getSize func() uint64, requiredSize uint64) error {
	for deadline := time.Now().Add(setAttrTimeout); getSize() < requiredSize; {
		kernelSize := f.limitToKernelSize(ctx, file, requiredSize)
		stableSize := getSize()
		if stableSize >= requiredSize {
			break
		}
		go f.correctStaleSize(file) // It gets the inode's lock once the earlier reply has been applied.
		// The thread that has lowered the size waits for this page.
		if kernelSize < requiredSize || read.isReadAhead() || time.Now().After(deadline) {
			return read.refuseLastPage(fmt.Errorf("offset %d is past size %d, which a concurrent SETATTR gives the kernel; open or lock the file first", requiredSize-1, stableSize))
		}
		if err := periodic.Sleep(ctx, 4*probePollInterval); err != nil {
			return err
		}
	}
	return nil
}

// isSizeStale reports whether the data from stableSize to end, which was fetched after state, can be another client's.
func (f *fileSystem) isSizeStale(ctx context.Context, file *node, stableSize, end uint64, state content.Info) (bool, error) {
	if sizeGeneration := file.sizeGeneration.Load(); stableSize < end && sizeGeneration < state.GetPlaintextGeneration() {
		return f.volume.HasForeignChange(ctx, file.id, sizeGeneration, state)
	}
	return false, nil
}

// prepareStores precedes the fetch of pages that a mapping may store into. It returns a state from before that fetch.
func (f *fileSystem) prepareStores(ctx context.Context, pin *pagePin, handleID uint64) (content.Info, error) {
	opened := f.handles.get(handleID)
	if opened.mayStore.Load() {
		if err := pin.ownership.acquireFence(ctx, handleID, opened); err != nil {
			return content.Info{}, err
		}
	}
	if state := pin.firstState.Load(); state != nil {
		return *state, nil
	}
	state, err := f.volume.StatContent(ctx, opened.fileID)
	if err == nil {
		pin.firstState.CompareAndSwap(nil, &state)
	}
	return state, err
}

// recordBaselines precedes the reply with data, which was fetched after state. If stores into it could not be committed,
// it fails for a writable mapping, and otherwise makes their writeback fail.
func (f *fileSystem) recordBaselines(ctx context.Context, file *node, read *pageRead, in *fuse.ReadIn, state content.Info, data []byte) error {
	opened, pages := f.handles.get(in.Fh), f.cache.mappings.findPages(file.id)
	if pages == nil {
		return nil
	}
	end := in.Offset + uint64(len(data))
	source := pageSource{generation: state.GetPlaintextGeneration(), kernelSize: f.limitToKernelSize(ctx, file, end)}
	var refusal error
	// A reply to SETATTR that is not yet applied can still zero the page past that size, which discards its stores.
	stableSize := min(source.kernelSize, file.kernel.getStableSize())
	if pages.isPoisoned.Load() {
		source.generation, refusal = 0, errPoisoned
	} else if isStale, err := f.isSizeStale(ctx, file, stableSize, end, state); err != nil {
		return err
	} else if isStale {
		source.kernelSize, source.isSizeStale = stableSize, true
		refusal = fmt.Errorf("a writable mapping reads past the kernel's size %d; open or lock the file first: %w", stableSize, content.ErrForeignChange)
	}
	if refusal != nil && opened.isReadWrite && !read.isSplice {
		if !opened.mayStore.Load() {
			opened.inspectMappings(in.Pid) // The handle can have been mapped again since its first READ.
		}
		if opened.mayStore.Load() && read.isReadAhead() {
			return errDeferredReadAhead
		} else if opened.mayStore.Load() {
			if source.isSizeStale {
				go f.correctStaleSize(file)
			}
			return refusal
		}
	}
	if read.isLoadOnly {
		source.generation = 0
	}
	pages.recordRead(in.Offset, int(in.Size), data, source)
	pages.limitBaselines(maxBaselines, func() {
		f.synchronizeFile(file)
		_ = f.cache.stores.waitForFile(f.cache.stores.lifetime, file.id) // The commits end with the same context.
	})
	return nil
}

// correctStaleSize serves a READ that the kernel's size prevents, which mlock and MAP_POPULATE repeat without limit. It waits for that READ's pages.
func (f *fileSystem) correctStaleSize(file *node) {
	if !file.isCorrectingSize.Swap(true) {
		defer file.isCorrectingSize.Store(false)
		_ = f.resetKernelSize(f.lifetime, file) // The next refusal repeats it.
	}
}
