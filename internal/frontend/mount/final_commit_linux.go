package mount

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// commitFinalStores follows the end of f.lifetime, which evicts every page. It fails if a file that is still open has lost
// stores, and no fsync has reported that.
func (f *fileSystem) commitFinalStores(ctx context.Context) error {
	defer f.stores.endLifetime()
	files := f.listMappableFiles() // A release can follow a commit at once.
	var err error
	if len(files) > 0 {
		err = f.waitForEviction(ctx)
	} else { // No page can be dirty.
		evictionContext, cancel := context.WithTimeout(ctx, unmountTimeout)
		defer cancel()
		_ = f.waitForEviction(evictionContext)
	}
	err = errors.Join(err, f.stores.waitForAll(ctx))
	for file, handles := range files {
		if slices.ContainsFunc(handles, func(opened *openHandle) bool { return opened.checkDeferredStores(file, false) != nil }) {
			err = errors.Join(err, fmt.Errorf("stores into a mapping of file %v: %w", file.id, file.storeFailure.Load().err))
		}
	}
	return err
}

// recordLastStoreFailure ends a RELEASE, at whose start file had the failure previous. Without a handle, no call reports a newer one.
func (f *fileSystem) recordLastStoreFailure(file *node, previous *storeFailure) {
	if failure := file.storeFailure.Load(); failure != previous && f.mappings.findPages(file.id) == nil {
		f.volume.RecordUnreportedLoss(fmt.Errorf("the last stores into a mapping of file %v: %w", file.id, failure.err))
	}
}

// isFlushResultDropped reports whether a thread is known to close a descriptor implicitly, as in an exit, execve or dup2.
func isFlushResultDropped(threadID uint32) bool {
	const compatClose = 6 // This is close on i386 and 32-bit ARM. No native call with that number closes a descriptor.
	if call, isTraced := readSystemCall(threadID); isTraced {
		return call.number != unix.SYS_CLOSE && call.number != compatClose && call.number != unix.SYS_IO_URING_ENTER
	}
	return isKernelThread(threadID) // An exit releases the address space before the descriptors.
}

// listMappableFiles returns the handles with O_RDWR of each file that has some.
func (f *fileSystem) listMappableFiles() map[*node][]*openHandle {
	handles := map[format.FileID][]*openHandle{}
	for _, value := range f.handles.handles.Range {
		if opened := value.(*openHandle); opened.isReadWrite {
			handles[opened.fileID] = append(handles[opened.fileID], opened)
		}
	}
	files := map[*node][]*openHandle{}
	f.nodes.mutex.RLock()
	defer f.nodes.mutex.RUnlock()
	for _, file := range f.nodes.byNodeID {
		if handles[file.id] != nil {
			files[file] = handles[file.id]
		}
	}
	return files
}
