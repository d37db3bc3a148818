package backup

// A snapshot does not change, so its backup needs no memory of what it has copied. Its windows are in the order of
// file ID and block, which lets Merge join two backups in one pass.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// The read-ahead of a snapshot's backup: files, and windows of each.
const (
	queuedFileCount   = 16
	queuedWindowCount = 8
)

type snapshotExporter struct {
	*exporter
	// baseID is 0 for a full backup.
	snapshotID, baseID uint64
}

// recordQueue has the records of one file in stream order. Each arrives on its own channel once it is complete.
type recordQueue chan chan *wire.BackupRecord

// WriteSnapshot copies a snapshot of a volume to output, in bounded memory. Unless baseName is empty, the backup is
// incremental: it leaves out the windows that the snapshot of that name has too.
func WriteSnapshot(ctx context.Context, c *client.Client, volumeName, snapshotName, baseName string, output io.Writer) (Summary, error) {
	b, header, err := newExporter(ctx, c, volumeName, output)
	if err != nil {
		return Summary{}, err
	}
	if header.Snapshot, err = b.getSnapshot(ctx, snapshotName); err == nil && baseName != "" {
		header.Base, err = b.getSnapshot(ctx, baseName)
	}
	if err != nil {
		return Summary{}, err
	}
	header.Version, header.StartTimeNs = getVersion(header), header.Snapshot.TimeNs
	s := &snapshotExporter{b, header.Snapshot.Id, header.Base.GetId()}
	for _, step := range []func() error{
		func() error {
			return b.writeRecord(&wire.BackupRecord{Content: &wire.BackupRecord_Header{Header: header}})
		},
		func() error { return s.copyContents(ctx) },
		func() error { return s.copyDirectory(ctx, format.RootID) },
		func() error { return s.checkNotDeleted(ctx, snapshotName) },
		func() error { return b.copyKeyring(ctx) },
	} {
		if err := step(); err != nil {
			return Summary{}, err
		}
	}
	return b.summary, nil
}

// getSnapshot returns the fields that identify a snapshot.
func (b *exporter) getSnapshot(ctx context.Context, name string) (*wire.SnapshotInfo, error) {
	info, err := b.client.GetSnapshot(ctx, b.volume, name)
	return &wire.SnapshotInfo{Id: info.GetId(), Name: name, TimeNs: info.GetTimeNs(), Token: info.GetToken()}, err
}

// checkNotDeleted proves that findState has taken no file for absent because a shard had dropped the snapshot.
func (s *snapshotExporter) checkNotDeleted(ctx context.Context, name string) error {
	info, err := s.getSnapshot(ctx, name)
	if errors.Is(err, errcode.NotFound) || err == nil && info.Id != s.snapshotID {
		return errcode.New(errcode.FileDeleted, "snapshot %q was deleted during the backup", name)
	}
	return err
}

func enqueue[Item any](ctx context.Context, queue chan Item, item Item) error {
	select {
	case queue <- item:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *snapshotExporter) copyContents(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	files := make(chan recordQueue, queuedFileCount)
	tasks.Go(func() error {
		defer close(files)
		return s.queueFiles(ctx, tasks, files)
	})
	tasks.Go(func() error {
		for records := range files {
			for result := range records {
				select {
				case record := <-result:
					if err := s.writeRecord(record); err != nil {
						return err
					}
				case <-ctx.Done():
					return ctx.Err()
				}
			}
		}
		return nil
	})
	return tasks.Wait()
}

func (s *snapshotExporter) queueFiles(ctx context.Context, tasks *errgroup.Group, files chan recordQueue) error {
	for after := []byte(nil); ; {
		page, err := call(ctx, s.client, s.volumeShard, wire.ListInodes, &wire.ListInodesRequest{Volume: s.volume, Snapshot: s.snapshotID, After: after})
		if err != nil || len(page.Files) == 0 {
			return err
		}
		for _, file := range page.Files {
			records := make(recordQueue, queuedWindowCount)
			if err := enqueue(ctx, files, records); err != nil {
				return err
			}
			tasks.Go(func() error {
				defer close(records)
				if err := s.queueWindows(ctx, tasks, format.FileID(file), records); err != nil {
					return fmt.Errorf("copy file %x: %w", file, err)
				}
				return nil
			})
			after = file
		}
	}
}

// findState returns nil unless file is a regular file with a name in the given snapshot.
func (s *snapshotExporter) findState(ctx context.Context, file format.FileID, snapshotID uint64) (*wire.FileState, error) {
	if snapshotID == 0 {
		return nil, nil
	}
	view, err := call(ctx, s.client, s.volumeShard, wire.GetInode, &wire.GetInodeRequest{Volume: s.volume, File: file[:], Snapshot: snapshotID})
	switch {
	case errors.Is(err, errcode.FileDeleted):
		return nil, nil
	case err != nil || view.Inode.GetType() != wire.Inode_FILE || view.Inode.LinkCount == 0:
		return nil, err
	case view.State == nil:
		return nil, errcode.New(errcode.DataMissing, "the file has a name but no contents")
	}
	return view.State, nil
}

func (s *snapshotExporter) queueWindows(ctx context.Context, tasks *errgroup.Group, file format.FileID, records recordQueue) error {
	state, err := s.findState(ctx, file, s.snapshotID)
	if state == nil {
		return err
	}
	baseState, err := s.findState(ctx, file, s.baseID)
	if err != nil {
		return err
	}
	queueUnchanged := func(firstBlock, endBlock uint64) error {
		result := make(chan *wire.BackupRecord, 1)
		result <- &wire.BackupRecord{Content: &wire.BackupRecord_Unchanged{Unchanged: &wire.UnchangedWindows{File: file[:], State: state, FirstBlock: firstBlock, EndBlock: endBlock}}}
		return enqueue(ctx, records, result)
	}
	if baseState.GetGeneration() == state.Generation {
		return queueUnchanged(0, state.BlockCount)
	}
	return s.visitWindows(ctx, fileVersion{file: file, snapshotID: s.snapshotID}, state.BlockCount, func(windows [][]*wire.Extent) (err error) {
		var baseWindows [][]*wire.Extent
		if baseState != nil && len(windows) > 0 {
			baseWindows, err = s.listWindows(ctx, fileVersion{file: file, snapshotID: s.baseID}, getWindowRange(windows))
		}
		for ; len(windows) > 0 && err == nil; windows = windows[1:] {
			if first := windows[0][0].FirstBlock; containsWindow(baseWindows, windows[0]) {
				err = queueUnchanged(first, first+1)
			} else {
				err = s.queueWindow(ctx, tasks, &wire.BackupWindow{File: file[:], State: state, Extents: windows[0]}, records)
			}
		}
		return err
	})
}

func (s *snapshotExporter) queueWindow(ctx context.Context, tasks *errgroup.Group, window *wire.BackupWindow, records recordQueue) error {
	result := make(chan *wire.BackupRecord, 1)
	if err := enqueue(ctx, records, result); err != nil {
		return err
	}
	tasks.Go(func() error {
		record, err := s.fetchWindow(ctx, window)
		if err == nil {
			result <- record
		}
		return err
	})
	return nil
}

// getWindowRange covers whole windows, because the base can have blocks where these have holes or have ended.
func getWindowRange(windows [][]*wire.Extent) *wire.BlockRange {
	first, last := windows[0][0].FirstBlock, windows[len(windows)-1][0].FirstBlock
	first -= first % format.FragmentBlocks
	end := min(last-last%format.FragmentBlocks+format.FragmentBlocks, format.MaxBlockCount)
	return &wire.BlockRange{FirstBlock: first, BlockCount: uint32(end - first)}
}

func containsWindow(windows [][]*wire.Extent, expected []*wire.Extent) bool {
	return slices.ContainsFunc(windows, func(extents []*wire.Extent) bool {
		return extents[0].FirstBlock == expected[0].FirstBlock && slices.EqualFunc(extents, expected, func(a, b *wire.Extent) bool { return proto.Equal(a, b) })
	})
}

// copyDirectory writes the entries depth first, so it holds one page for each level.
func (s *snapshotExporter) copyDirectory(ctx context.Context, directory format.FileID) error {
	for token := []byte(nil); ; {
		request := &wire.ExportDirectoryRequest{Volume: s.volume, Directory: directory[:], PageToken: token, VolumeSnapshot: s.snapshotID}
		page, err := call(ctx, s.client, s.volumeShard, wire.ExportDirectory, request)
		if err != nil {
			return err
		}
		entries := page.Entries
		if directory == format.RootID && token == nil {
			entries = append([]*wire.ExportedEntry{{View: page.Directory}}, entries...)
		}
		if err := s.writeEntries(entries); err != nil {
			return err
		}
		for _, entry := range page.Entries {
			if entry.View.Inode.GetType() == wire.Inode_DIRECTORY {
				if err := s.copyDirectory(ctx, format.FileID(entry.View.File)); err != nil {
					return err
				}
			}
		}
		if token = page.NextPageToken; len(token) == 0 {
			return nil
		}
	}
}
