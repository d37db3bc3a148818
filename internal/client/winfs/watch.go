package winfs

// A watch gets this client's changes by name, as they happen. It polls for those of other clients, and reports them as
// NotifyEnumDir, which makes the caller list the directory.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// Each poll compares the directory's generation. Its listing is compared too, for changes within its files: the
	// more entries it has, the less often.
	pollInterval       = 2 * time.Second
	minPollsPerListing = 5
	entriesPerPoll     = 100
	maxQueuedChanges   = 1024
)

// ChangeFilter selects kinds of changes ([MS-SMB2] 2.2.35).
type ChangeFilter uint32

// The kinds of changes.
const (
	ChangeFileName      ChangeFilter = 0x001
	ChangeDirectoryName ChangeFilter = 0x002
	ChangeAttributes    ChangeFilter = 0x004
	ChangeSize          ChangeFilter = 0x008
	ChangeLastWrite     ChangeFilter = 0x010
	ChangeLastAccess    ChangeFilter = 0x020
	ChangeCreation      ChangeFilter = 0x040
	ChangeStreamName    ChangeFilter = 0x200
	ChangeStreamSize    ChangeFilter = 0x400
	ChangeStreamWrite   ChangeFilter = 0x800
)

func (f ChangeFilter) includesContents() bool { return f&^(ChangeFileName|ChangeDirectoryName) != 0 }

// ChangeAction is what has happened to a name ([MS-FSCC] 2.7.1).
type ChangeAction uint32

// The actions.
const (
	Added ChangeAction = iota + 1
	Removed
	Modified
	RenamedOldName
	RenamedNewName
)

// Change is an event in a watched directory, to which Path is relative.
type Change struct {
	Action ChangeAction
	Path   string
}

type entryChange struct {
	entry  link
	action ChangeAction
}

// watch has the changes that a directory's handle has not yet received.
type watch struct {
	directory   format.FileID
	filter      ChangeFilter
	isRecursive bool
	stopPolling context.CancelFunc

	// The volume's mutex guards the fields below.
	changes []Change
	// status is NotifyEnumDir if changes is incomplete, DeletePending for a deletion of the directory, and NotifyCleanup
	// once the handle is closed.
	status ntstatus.Status
	// failure is set once the watch cannot detect changes. Every later call returns it.
	failure error
	// updated is closed and replaced when those change.
	updated chan struct{}
}

func getNameFilter(isDirectory bool) ChangeFilter {
	if isDirectory {
		return ChangeDirectoryName
	}
	return ChangeFileName
}

func (w *watch) wakeWaiters() {
	close(w.updated)
	w.updated = make(chan struct{})
}

func (v *volume) setWatchStatus(w *watch, status ntstatus.Status) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if w.status != ntstatus.NotifyCleanup {
		w.status, w.changes = status, nil
		w.wakeWaiters()
	}
}

func (v *volume) failWatch(w *watch, failure error) {
	w.stopPolling()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	w.failure = failure
	w.wakeWaiters()
}

func (h *Handle) reportModification(filter ChangeFilter) {
	if h.streamName != "" && filter&ChangeSize != 0 {
		filter = ChangeStreamSize | ChangeStreamWrite
	}
	h.node.volume.reportChange(h.getLink(), Modified, filter)
}

func (v *volume) reportChange(entry link, action ChangeAction, filter ChangeFilter) {
	v.reportChanges(filter, entryChange{entry, action})
}

func (v *volume) reportChanges(filter ChangeFilter, changes ...entryChange) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for w := range v.watches {
		for _, change := range changes {
			depth := slices.Index(change.entry.directories, w.directory)
			if w.status != 0 || w.filter&filter == 0 || depth < 0 || !w.isRecursive && depth < len(change.entry.names)-1 {
				continue
			}
			reported := Change{change.action, formatPath(change.entry.names[depth:])}
			if len(w.changes) == maxQueuedChanges {
				w.status, w.changes = ntstatus.NotifyEnumDir, nil
			} else if len(w.changes) == 0 || w.changes[len(w.changes)-1] != reported {
				w.changes = append(w.changes, reported)
			}
			w.wakeWaiters()
		}
	}
}

// WaitForChanges returns the changes in the handle's directory since the previous call. The first call starts the
// watch, which lasts until ctx ends or the handle is closed, and fixes filter and isRecursive. If there is no change
// yet, the call waits for as long as the context from beginWait lasts.
func (h *Handle) WaitForChanges(ctx context.Context, filter ChangeFilter, isRecursive bool, beginWait func() context.Context) ([]Change, error) {
	if !h.isDirectory {
		return nil, ntstatus.InvalidParameter
	}
	var w *watch
	err := h.use(ctx, exclusiveGate, ReadData, func(n *node) (err error) {
		if n.isDeletePending() {
			return ntstatus.DeletePending
		}
		w, err = h.startWatch(ctx, filter, isRecursive)
		return err
	})
	for v := h.node.volume; err == nil; {
		v.mutex.Lock()
		changes, status, failure, updated := w.changes, w.status, w.failure, w.updated
		if w.changes = nil; status != ntstatus.NotifyCleanup {
			w.status = 0
		}
		v.mutex.Unlock()
		switch {
		case status != 0:
			return nil, status
		case len(changes) > 0:
			return changes, nil
		case failure != nil:
			return nil, failure
		}
		err = waitForSignal(beginWait(), nil, updated)
	}
	return nil, err
}

// startWatch requires the exclusive gate.
func (h *Handle) startWatch(ctx context.Context, filter ChangeFilter, isRecursive bool) (*watch, error) {
	if h.watch != nil {
		return h.watch, nil
	} else if isRecursive && h.isVolumeList() {
		return nil, ntstatus.NotSupported
	}
	startTime := time.Now()
	v, w := h.node.volume, &watch{directory: h.node.id, filter: filter, isRecursive: isRecursive, updated: make(chan struct{})}
	version, err := h.fetchNamesVersion(ctx)
	if err != nil {
		return nil, err
	}
	var firstPage []namespace.Entry
	watchesContents := filter.includesContents() && !h.isVolumeList()
	if watchesContents {
		if firstPage, _, err = v.inodes.ReadDirectory(ctx, w.directory, nil); err != nil {
			return nil, err
		}
	}
	ctx, w.stopPolling = context.WithCancel(ctx)
	go h.pollNames(ctx, w, version)
	if watchesContents {
		go v.pollContents(ctx, w, firstPage)
	}
	if isRecursive && !v.isSnapshot() {
		go v.pollSubtree(ctx, w, startTime)
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	h.watch, v.watches[w] = w, true
	return w, nil
}

// interruptWatches asks the watchers of a directory to close it, since its deletion waits for them. It requires the gate.
func (n *node) interruptWatches() {
	for _, handle := range n.handles {
		if handle.watch != nil && n.isDeletePending() {
			n.volume.setWatchStatus(handle.watch, ntstatus.DeletePending)
		}
	}
}

// stopWatch requires the exclusive gate.
func (h *Handle) stopWatch() {
	if v := h.node.volume; h.watch != nil {
		h.watch.stopPolling()
		v.setWatchStatus(h.watch, ntstatus.NotifyCleanup)
		v.mutex.Lock()
		defer v.mutex.Unlock()
		delete(v.watches, h.watch)
	}
}

// fetchNamesVersion returns a value that changes with the names of the handle's directory.
func (h *Handle) fetchNamesVersion(ctx context.Context) (uint64, error) {
	if h.isVolumeList() {
		entries, err := h.share.listVolumeEntries(ctx)
		return xxhash.Sum64(fmt.Append(nil, entries)), err
	}
	directory, err := h.node.volume.inodes.Stat(ctx, h.node.id)
	if errors.Is(err, errcode.FileDeleted) || err == nil && directory.LinkCount == 0 {
		return 0, ntstatus.DeletePending
	}
	return directory.Generation, err
}

func (h *Handle) pollNames(ctx context.Context, w *watch, previous uint64) {
	for range periodic.Ticks(ctx, pollInterval) {
		switch version, err := h.fetchNamesVersion(ctx); {
		case errors.Is(err, ntstatus.DeletePending):
			h.node.volume.setWatchStatus(w, ntstatus.DeletePending)
		case err == nil && version != previous:
			h.node.volume.setWatchStatus(w, ntstatus.NotifyEnumDir)
			previous = version
		}
	}
}

// pollContents reports changes within the files of the directory of w, whose listing began with firstPage when w started.
func (v *volume) pollContents(ctx context.Context, w *watch, firstPage []namespace.Entry) {
	type version struct{ generation, changeIndex uint64 }
	previous := map[format.FileID]version{}
	for _, entry := range firstPage {
		previous[entry.Info.ID] = version{entry.Info.PlaintextGeneration, entry.Info.ChangeIndex}
	}
	for periodic.Sleep(ctx, pollInterval*time.Duration(minPollsPerListing+len(previous)/entriesPerPoll)) == nil {
		current, isChanged := map[format.FileID]version{}, false
		err := v.visitEntries(ctx, w.directory, func(entry namespace.Entry) {
			info := entry.Info
			current[info.ID] = version{info.PlaintextGeneration, info.ChangeIndex}
			if known, isKnown := previous[info.ID]; isKnown {
				isChanged = isChanged || known != current[info.ID]
			} else { // The entry is new, or beyond firstPage. Unless it is as it was created, it may have changed unreported.
				isChanged = isChanged || info.Size > 0 || info.PlaintextGeneration > 1 || info.AttributeVersion > 1
			}
		})
		if err != nil {
			continue
		}
		if previous = current; isChanged {
			v.setWatchStatus(w, ntstatus.NotifyEnumDir)
		}
	}
}
