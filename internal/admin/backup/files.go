package backup

// Files are copied in a pipeline of bounded queues, which keeps the order of their IDs: one task lists the keys, one
// task for each file reads its inode and map, one task starts the fetches of the blocks, and one writes the records.

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// The read-ahead of metadata: files, and records of each.
const (
	queuedFileCount   = 64
	queuedRecordCount = 16
)

// recordQueue has consecutive records of the stream.
type recordQueue chan *wire.BackupRecord

func enqueue[Item any](ctx context.Context, queue chan Item, item Item) error {
	select {
	case queue <- item:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// visitQueue calls visit for each item until queue is closed. A producer that fails leaves its queue open, so that
// no record is written after a missing one, where a resumed backup would continue.
func visitQueue[Item any](ctx context.Context, queue chan Item, visit func(Item) error) error {
	for {
		select {
		case item, isOpen := <-queue:
			if !isOpen {
				return nil
			}
			if err := visit(item); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// startProducer runs produce as a task, and closes queue if it succeeds.
func startProducer[Item any](tasks *errgroup.Group, queue chan Item, produce func() error) {
	tasks.Go(func() error {
		err := produce()
		if err == nil {
			close(queue)
		}
		return err
	})
}

func (b *exporter) copyFiles(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	listed, fetched := make(chan recordQueue, queuedFileCount), make(chan recordQueue, concurrency)
	startProducer(tasks, listed, func() error {
		return b.visitKeys(ctx, func(key *wire.ChangedKey, firstBlock uint64) error {
			records := make(recordQueue, queuedRecordCount)
			startProducer(tasks, records, func() error {
				if b.skipLostContents(ctx, key) {
					return nil
				}
				if err := b.queueRecords(ctx, key, firstBlock, records); err != nil {
					return fmt.Errorf("copy file %x: %w", key.File, err)
				}
				return nil
			})
			return enqueue(ctx, listed, records)
		})
	})
	startFetch := func(record *wire.BackupRecord) error {
		result := make(recordQueue, 1)
		startProducer(tasks, result, func() error {
			if window := record.GetWindow(); window != nil {
				if err := b.fetchWindow(ctx, window); err != nil {
					return fmt.Errorf("copy file %x: %w", window.File, err)
				}
			}
			return enqueue(ctx, result, record)
		})
		return enqueue(ctx, fetched, result)
	}
	startProducer(tasks, fetched, func() error {
		return visitQueue(ctx, listed, func(records recordQueue) error { return visitQueue(ctx, records, startFetch) })
	})
	tasks.Go(func() error {
		return visitQueue(ctx, fetched, func(result recordQueue) error { return visitQueue(ctx, result, b.stream.writeRecord) })
	})
	return tasks.Wait()
}

// visitKeys visits the inodes of a full backup or the changes of an increment, from lastWindow on.
func (b *exporter) visitKeys(ctx context.Context, visit func(key *wire.ChangedKey, firstBlock uint64) error) error {
	after := b.lastWindow.GetFile()
	if after != nil {
		nextWindow := b.lastWindow.Extents[0].FirstBlock/format.FragmentBlocks + 1
		if err := visit(&wire.ChangedKey{File: after}, nextWindow*format.FragmentBlocks); err != nil {
			return err
		}
	}
	if b.header.Base != nil {
		query := &wire.ListChangedKeysRequest{Volume: b.volume, BaseSnapshot: b.header.Base.Id, Snapshot: b.header.Snapshot.Id, After: after}
		return b.client.VisitChangedKeys(ctx, query, func(key *wire.ChangedKey) error { return visit(key, 0) })
	}
	for {
		page, err := call(ctx, b.client, b.volumeShard, wire.ListInodes, &wire.ListInodesRequest{Volume: b.volume, Snapshot: b.header.Snapshot.Id, After: after})
		if err != nil || len(page.Files) == 0 {
			return err
		}
		for _, after = range page.Files {
			if err := visit(&wire.ChangedKey{File: after}, 0); err != nil {
				return err
			}
		}
	}
}

// findInode returns only the file ID unless the inode has a name in snapshot, which can be nil.
func (b *exporter) findInode(ctx context.Context, file []byte, snapshot *wire.SnapshotInfo) (*wire.InodeView, error) {
	if snapshot == nil {
		return &wire.InodeView{File: file}, nil
	}
	request := &wire.GetInodeRequest{Volume: b.volume, File: file, Snapshot: snapshot.Id, IncludeExtendedAttributes: b.header.Base != nil}
	view, err := call(ctx, b.client, b.volumeShard, wire.GetInode, request)
	if errors.Is(err, errcode.FileDeleted) { // Either the inode is absent, or the shard of its contents lacks the snapshot.
		request.OmitState = true
		if view, err = call(ctx, b.client, b.volumeShard, wire.GetInode, request); err == nil && view.Inode.GetLinkCount() > 0 {
			return nil, errcode.New(errcode.DataMissing, "the shard of the file's contents has lost snapshot %d in a forced rejoin", snapshot.Id)
		}
	}
	switch {
	case errors.Is(err, errcode.FileDeleted) || err == nil && view.Inode.GetLinkCount() == 0:
		return &wire.InodeView{File: file}, nil
	case err == nil && view.Inode.Type == wire.Inode_FILE && view.State == nil:
		return nil, errcode.New(errcode.DataMissing, "the file has a name but no contents")
	}
	return view, err
}

// queueRecords queues the records of key. Unless firstBlock is 0, those before that block are in the stream already.
func (b *exporter) queueRecords(ctx context.Context, key *wire.ChangedKey, firstBlock uint64, records recordQueue) error {
	if len(key.NameHash) > 0 {
		return enqueue(ctx, records, &wire.BackupRecord{Content: &wire.BackupRecord_ChangedEntry{ChangedEntry: key}})
	}
	view, err := b.findInode(ctx, key.File, b.header.Snapshot)
	if err != nil {
		return err
	}
	state := view.State
	if view.State = nil; b.header.Base != nil && firstBlock == 0 {
		err = enqueue(ctx, records, &wire.BackupRecord{Content: &wire.BackupRecord_ChangedInode{ChangedInode: view}})
	}
	if err != nil || state == nil {
		return err
	}
	state.ClearWriter()
	return b.queueWindows(ctx, format.FileID(key.File), state, firstBlock, records)
}

func (b *exporter) queueWindows(ctx context.Context, file format.FileID, state *wire.FileState, firstBlock uint64, records recordQueue) error {
	base, err := b.findInode(ctx, file[:], b.header.Base)
	if err != nil {
		return err
	}
	queueUnchanged := func(firstBlock, endBlock uint64) error {
		unchanged := &wire.UnchangedWindows{File: file[:], State: state, FirstBlock: firstBlock, EndBlock: endBlock}
		return enqueue(ctx, records, &wire.BackupRecord{Content: &wire.BackupRecord_Unchanged{Unchanged: unchanged}})
	}
	if base.State.GetGeneration() == state.Generation {
		return queueUnchanged(0, state.BlockCount)
	}
	return b.visitWindows(ctx, file, firstBlock, state.BlockCount, func(windows [][]*wire.Extent) (err error) {
		var baseWindows [][]*wire.Extent
		if base.State != nil && len(windows) > 0 {
			baseWindows, err = b.listWindows(ctx, file, b.header.Base.Id, getWindowRange(windows))
		}
		for ; len(windows) > 0 && err == nil; windows = windows[1:] {
			if first := windows[0][0].FirstBlock; containsWindow(baseWindows, windows[0]) {
				err = queueUnchanged(first, first+1)
			} else {
				window := &wire.BackupWindow{File: file[:], State: state, Extents: windows[0]}
				err = enqueue(ctx, records, &wire.BackupRecord{Content: &wire.BackupRecord_Window{Window: window}})
			}
		}
		return err
	})
}
